#!/usr/bin/env python3
"""Three nodes without sites. A restart has brought four volumes to node 1. The operator runs `volume move --to 1` for all of them.

Right: they stay on node 1. `repair_after_s` is 10, so that the other nodes ask for volumes after 10 s.
In the control the operator first moves them to node 2.
"""

import time

import rig
from fleet import Fleet
from rig import must


def case():
    cluster = Fleet(3, "--repair-after 10")
    m, names = cluster.mount(1), ["a", "b", "c", "d"]
    cluster.volume(*names, primary=2, replicas="1,3"), cluster.wait_healthy()

    def primaries():
        return [cluster.list_volumes()[f"/{name}"][0] for name in names]

    must(f"emberfs node cordon 3 {m}"), cluster.stop(2)
    rig.until("the handovers", lambda: primaries() == [1] * 4)
    cluster.start(2), cluster.wait_healthy()
    rig.need_hit(primaries() == [1] * 4, "the volumes have left node 1 too early")
    for node in [2] * rig.CONTROL + [1]:
        must(f"emberfs volume move --to {node} " + " ".join(f"{m}/{name}" for name in names))
    must(f"emberfs node uncordon 3 {m}")
    time.sleep(22)
    return primaries() == [1] * 4, f"22 s after `volume move --to 1`, the primaries are {primaries()}"


rig.main(case, "etcd etcdctl nft nsenter")
