#!/usr/bin/env python3
"""A node is drained while a volume is being copied to it, over a slow link.

Right: once `node drain` has succeeded the node holds no copy and gets none, since the operator may now stop and wipe it.
The control drains the node after the copy has arrived.
"""

import os
import time

import rig
from faults import narrow
from fleet import Fleet
from rig import must


def case():
    fleet = Fleet(4)
    fleet.volume("v")
    m = fleet.mount(1)
    for k in range(15):
        rig.save(f"{m}/v/{k}", os.urandom(1_000_000))
    narrow(fleet, 4, 20)
    move = rig.spawn(f"emberfs volume move {m}/v --to 4", "move")
    move.wait(60) if rig.CONTROL else time.sleep(2)
    rig.need(rig.CONTROL or move.poll() is None, "the move was too quick")
    move.kill()  # So nobody asks for the copy after the drain.
    must(f"emberfs node drain 4 {m}", show=True)

    # Slow links also keep the copy from leaving again before it is seen.
    narrow(fleet, 2, 20), narrow(fleet, 3, 20)
    has_copy = rig.eventually(lambda: 4 in fleet.locate(1, "v")["replicas"], 20)
    return not has_copy, f"after the drain of node 4, the volume's replicas are {fleet.locate(1, 'v')['replicas']}"


rig.main(case, "etcd etcdctl nft tc")
