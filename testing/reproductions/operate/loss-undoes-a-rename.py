#!/usr/bin/env python3
"""An accepted loss reaches back before a rename on the way to a volume. A surviving file is hidden for good, and restores omit the volume.

With `control` as a third argument, the loss does not reach the renames. With `removal`, it reaches back before a volume's removal
instead.
"""
import os
import sys
import time

from operated import Etcd, Operated, check
from rig import eventually, must, run, save, until


def case():
    repo, create = "--repo repo --key-file key", "emberfs volume create --primary 4 --replicas 5,6"
    must(f"emberfs backup init {repo}")
    cluster = Operated(Etcd(), 6)
    cluster.start()
    cluster.wait_healthy()
    must("mkdir m1/mail m1/new")
    save("m1/mail/older", b"older")
    change = "mv m1/mail m1/archive && mv m1/new m1/mail"
    if "removal" in sys.argv[3:]:
        must(f"{create} m1/mail/a")
        change = "emberfs volume remove m1/mail/a"
    if "control" in sys.argv[3:]:
        must(f"{change} && sync m1/.")
        change = "true"
    time.sleep(1)
    cluster.stop(3)
    must(f"{change} && {create} m1/mail/a")
    save("m4/mail/a/message", b"mail")
    cluster.stop(1, 2)
    must("rm -rf data1 data2")
    cluster.start(1, 2, 3)
    until("the loss", lambda: run("emberfs accept-loss m3 --yes")[0] == 0)
    eventually(lambda: cluster.status()[0] == 0, 15)
    time.sleep(3)
    cluster.status(show=True)
    code, listing = run("find m4 -printf '%i %p\\n'", show=True)
    faults = ["find fails"] if code else []
    if "older" not in listing:
        faults.append("no path leads to a file that is older than the loss")
    if listing.count("message") != 1:
        faults.append("one directory has two names")
    must(f"emberfs backup run {repo} m4/mail/a && emberfs backup run {repo} m4")
    if run(f"emberfs backup restore / --into whole {repo}", show=True)[0]:
        faults.append("the restore of / fails, although every volume has a backup")
    code, _ = run(f"emberfs backup restore /mail --into out {repo}", show=True)
    if code == 0 and not os.path.exists("out/a/message"):
        faults.append("the restore of /mail succeeds without /mail/a, which was never removed")
    return faults


check(case)
