#!/usr/bin/env python3
"""Node 3 of three dies, and its replacement is enrolled as node 4 at the same address, which `enroll` allows for a dead node.
Before node 3 has been drained, the operator creates volumes.

Right: as with any node that is down, `volume create` gives it no copy. The control gives the new server another address.
"""

import json
import re

import rig
from rig import must


def case():
    c = rig.Enrolled()
    for node in 1, 2, 3:
        c.enroll(node)
    third = rig.spawn(f"emberfs node --config {c.config(3)}", "node3")
    rig.need(c.start(1, 2), "the nodes did not start")
    third.terminate(), third.wait()
    c.enroll(4, f"--rack c --address 127.0.0.1:{7404 if rig.CONTROL else 7403}")
    rig.need(c.start(4), "node 4 did not start")
    must("emberfs volume create --spread m1/v{1..8}", show=True)
    report = json.loads(rig.run("emberfs status --cluster --json m1")[1])
    rig.need([it["node"] for it in report["nodes"] if not it["up"]] == [3], "node 3 is not the one that is down")
    placed = [it["path"] for it in report["volumes"] if re.match("/v", it["path"]) and 3 in it["copies"]]
    return not placed, f"{len(placed)} of 8 new volumes have a copy on the dead node"


rig.main(case, "etcd etcdctl")
