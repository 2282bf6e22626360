#!/usr/bin/env python3
"""A restore that left out a volume (--allow-missing-volumes) is recorded as complete. The volume's own restore then gives nothing, and exits with 0.

With `control` as a third argument, the new cluster makes no backup between the two restores.
"""
import json
import os
import sys

from operated import Etcd, Operated, check
from rig import must, run, save

REPO = "--repo repo --key-file key"


def case():
    must(f"emberfs backup init {REPO}")
    etcd = Etcd()
    cluster = Operated(etcd)
    cluster.start(), cluster.wait_healthy()
    must("emberfs volume create m1/a m1/b")
    save("m1/b/inbox", b"mail")
    must(f"emberfs backup run m1/a {REPO}; emberfs backup run m1 {REPO}")
    at = max(it["id"] for it in json.loads(must(f"emberfs backup list --json {REPO}")))
    must(f"emberfs backup run m1/b {REPO}")

    cluster.stop(), etcd.stop()
    must("rm -rf data? run? etcd")
    cluster = Operated(Etcd(), dir="second")
    cluster.start(), cluster.wait_healthy()
    must(f"emberfs backup restore / --at {at} --allow-missing-volumes --into m1 {REPO}", show=True)
    if "control" not in sys.argv[3:]:
        must(f"emberfs backup run --recursive --take-over m1 {REPO}")
    faults = []
    for path, into, file in [("/", "out", "out/b/inbox"), ("/b", "m1/b", "m1/b/inbox")]:
        code, _ = run(f"emberfs backup restore {path} --into {into} {REPO}", show=True)
        if not os.path.exists(file):
            faults.append(f"the restore of {path} gave {code}, and lacks /b/inbox, though nobody removed /b")
    return faults


check(case)
