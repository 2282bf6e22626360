#!/usr/bin/env python3
"""A repeated restore numbered its displaced directories anew, and so mixed two users' mail. Control: `control` restores only once."""
import os
import sys

from operated import Etcd, Operated, check
from rig import must


def case():
    cluster, repo = Operated(Etcd()), "--repo repo --key-file key"
    cluster.start(), cluster.wait_healthy()
    must(f"emberfs backup init {repo}; emberfs volume create m1/mail")
    must("for u in $(seq 1001 1006); do mkdir -m 700 m1/mail/$u; echo $u > m1/mail/$u/only-$u; chown -R $u m1/mail/$u; done")
    must(f"emberfs backup run m1/mail {repo}")
    for user in (1003, 1006, 1002, 1005, 1004, 1001):
        must(f"rm -r m1/mail/{user}; emberfs volume create m1/mail/{user}; emberfs backup run m1/mail/{user} {repo}")
        if user == 1001 or "control" not in sys.argv[3:]:
            must(f"emberfs backup restore /mail --into out --overwrite {repo}")
    return [f"{it} has two users' mail" for it in os.listdir("out") if len(os.listdir(f"out/{it}")) > 1]


check(case)
