#!/usr/bin/env python3
"""A node is cut off from etcd while many of its volumes change their primary.

Three nodes hold 256 volumes. Node 3 cannot reach etcd, and nodes 1 and 2 are reloaded in turn, 60 times in all (RELOADS).
Then the cut is healed.

Right: from 30 s later on, `status` on node 3 never says that the map does not answer.
Control: the same cut, with two reloads.
"""

import os
import time

from fleet import Fleet
from rig import CONTROL, main, must, run, until


def case():
    c = Fleet(3)
    must("mkdir m1/mail && emberfs volume create --primary 1 --replicas 2,3 m1/mail/{{0..9},{a..f}}{{0..9},{a..f}}")
    until("a healthy cluster", c.is_well)
    c.cut(3, 100)
    until("node 3 to miss the map", lambda: "wait for the map" in c.log(3), 20)
    for turn in range(2 if CONTROL else int(os.environ.get("RELOADS", 60))):
        node = 1 + turn % 2
        old = c.daemon(node)
        c.reload(node)
        until("the next daemon", lambda node=node, old=old: c.daemon(node) not in ([], old))
        until("a healthy node", lambda: c.is_healthy(1) and c.is_healthy(2))
    c.heal()
    time.sleep(30)
    complaints = sum("map does not answer" in run("emberfs status m3; sleep 0.1")[1] for _ in range(50))
    print([it for it in c.log(3).splitlines() if "wait for the map" in it][-1])
    return (
        not complaints,
        f"{complaints} of 50 samples say that the map does not answer; node 3 has lost the map {c.log(3).count('wait for the map')} times",
    )


main(case, "etcd etcdctl nft nsenter")
