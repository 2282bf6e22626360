#!/usr/bin/env python3
"""`backup run` on several volumes makes two backups of each, and `prune --keep-last 2` kept only one run.

With `control` as a third argument, each run has one volume.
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
    must("emberfs volume create m1/a")
    back_up = f"emberfs backup run {repo} " + ("m1/a" if "control" in sys.argv[3:] else "--recursive m1")
    save("m1/a/message", b"mail")
    yesterday = must(f"{back_up} >/dev/null; sleep 1; date +%s; sleep 1")
    must(f"rm m1/a/message; {back_up}; emberfs backup prune --keep-last 2 {repo}")
    code, _ = run(f"emberfs backup restore /a --at {yesterday} --into out {repo}", show=True)
    return ["of two runs, --keep-last 2 has deleted the first"] if code else []


check(case)
