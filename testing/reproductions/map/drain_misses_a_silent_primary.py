#!/usr/bin/env python3
"""As RT3, but the primary does not answer the survey of `node drain`, being cut off from the operator's server.

Right: once `node drain` has succeeded the node gets no copy. The command may also fail, or wait.
The control leaves the link whole.
"""

import os
import time

import rig
from faults import narrow
from fleet import Fleet


def case():
    fleet = Fleet(5)
    fleet.volume("v")
    m = fleet.mount(1)
    for k in range(15):
        rig.save(f"{m}/v/{k}", os.urandom(1_000_000))
    narrow(fleet, 4, 20)
    move = rig.spawn(f"emberfs volume move {m}/v --to 4", "move")
    time.sleep(2)
    rig.need(move.poll() is None, "the move was too quick")
    move.kill()  # So nobody asks for the copy after the drain.
    if not rig.CONTROL:
        fleet.cut(5, 1)
    if fleet.run(5, f"emberfs node drain 4 {fleet.mount(5)}", limit=30, show=True)[0]:
        return not rig.CONTROL, "the drain did not succeed"

    # Slow links also keep the copy from leaving again before it is seen.
    for node in 2, 3, 5:
        narrow(fleet, node, 20)
    has_copy = rig.eventually(lambda: 4 in fleet.locate(1, "v")["replicas"], 10)
    return not has_copy, f"after the drain of node 4, the volume's replicas are {fleet.locate(1, 'v')['replicas']}"


rig.main(case, "etcd etcdctl nft tc")
