#!/usr/bin/env python3
"""Nodes 4 and 5 are cut off together from nodes 1 to 3, which serve a volume. All reach etcd.

Right: on node 4, `give-up 3` and `node forget 3 --abandon-copies` are refused, since nodes 1 and 2 reach node 3.
Control: node 4 is cut off alone.
"""

import time

import rig
from fleet import Fleet


def case():
    fleet = Fleet(5)
    fleet.volume("v")
    fleet.cut(4, 1, 2, 3)
    fleet.cut(4, 5) if rig.CONTROL else fleet.cut(5, 1, 2, 3)
    time.sleep(4)
    rig.need(rig.serves("m3/v"), "node 3 does not serve")
    m = fleet.mount(4)
    gave_up = fleet.run(4, f"emberfs give-up 3 {m}", limit=20, show=True)[0] == 0
    forgot = "is forgotten" in fleet.run(4, f"emberfs node forget 3 {m} --abandon-copies", limit=20, show=True)[1]
    return not (gave_up or forgot), f"the healthy node 3 was given up: {gave_up}, and forgotten: {forgot}"


rig.main(case, "etcd etcdctl nft")
