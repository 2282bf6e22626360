#!/usr/bin/env python3
"""A new cluster holds a former volume's mail in a plain directory. Restores then give the lost cluster's old mail, and succeed.

With `control` as a third argument, the directory is a volume in the new cluster too.
"""
import sys

from operated import Etcd, Operated, check
from rig import must, run, save


def case():
    repo = "--repo repo --key-file key"
    must(f"emberfs backup init {repo}")
    cluster = Operated(Etcd())
    cluster.start()
    cluster.wait_healthy()
    must("mkdir m1/mail; emberfs volume create m1/mail/a; mkdir m1/mail/a/ada")
    save("m1/mail/a/ada/old", b"old")
    must(f"emberfs backup run {repo} --recursive m1")
    cluster.stop()
    must("rm -rf data? run?")
    cluster = Operated(Etcd("new-etcd", 3379), dir="new")
    cluster.start()
    cluster.wait_healthy()
    must("mkdir m1/mail")
    if "control" in sys.argv[3:]:
        must("emberfs volume create m1/mail/a")
    must(f"emberfs backup restore /mail/a --into copy {repo}; mkdir -p m1/mail/a; cp -a copy/ada m1/mail/a/")
    must("rm m1/mail/a/ada/old")
    save("m1/mail/a/ada/new", b"new")
    must(f"emberfs backup run {repo} --recursive --take-over m1")
    faults = []
    for path, into, inside in ("/mail/a/ada", "one", ""), ("/", "all", "/mail/a/ada"):
        code, _ = run(f"emberfs backup restore {path} --into {into} {repo}", show=True)
        found = run(f"ls {into}{inside}")[1].split()
        if code or found != ["new"]:
            faults.append(f"the restore of {path} exits with {code}, and the mailbox has {found} instead of ['new']")
    return faults


check(case)
