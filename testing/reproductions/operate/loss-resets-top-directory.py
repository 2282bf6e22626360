#!/usr/bin/env python3
"""After a volume has restarted empty, its top shows the owner and mode that the map has, and is restored as root's with mode 755.

With `control` as a third argument, only one disk is lost.
"""
import sys

from operated import Etcd, Operated, check
from rig import eventually, must, run, until


def case():
    repo = "--repo repo --key-file key"
    must(f"emberfs backup init {repo}")
    cluster = Operated(Etcd(), 5)
    cluster.start()
    cluster.wait_healthy()
    must("emberfs volume create m1/mail --primary 1 --replicas 2,3; chown 7:7 m1/mail; chmod 700 m1/mail")
    must("emberfs volume create m1/mail/a --primary 3 --replicas 4,5")
    lost = [1] if "control" in sys.argv[3:] else [1, 2, 3]
    cluster.stop(*lost)
    must("rm -rf " + " ".join(f"data{n}" for n in lost))
    cluster.start(*lost)
    if len(lost) > 1:
        until("the loss", lambda: run("emberfs accept-loss m1 --all --yes")[1].count("EMPTY") and eventually(lambda: cluster.status()[0] == 0, 8))
    cluster.wait_healthy()
    must(f"emberfs backup run -r {repo} m4 && emberfs backup restore / --into out {repo}")
    shown, restored = must("stat -c '%u %a' m4/mail out/mail").splitlines()
    return [] if shown == restored else [f"stat shows {shown}, and the restore gives {restored}"]


check(case)
