#!/usr/bin/env python3
"""Four servers and a client, node 5. Nodes 3, 4 and 5 are cut off from nodes 1 and 2, which go on serving a volume. All reach etcd.

Right: `give-up 2` and `node forget 2 --abandon-copies` are refused, since node 1 reaches node 2, and only half of the group answers.
The commands run on the client. In the control they run on node 4.
"""

import time

import rig
from fleet import Fleet


def case():
    cluster = Fleet(4)
    cluster.add(5, "--client"), cluster.wait_healthy()
    cluster.volume("v", primary=1, replicas="2,3"), cluster.wait_healthy()
    for n in 3, 4, 5:
        cluster.cut(n, 1, 2)
    time.sleep(4)
    rig.need(rig.serves("m1/v"), "nodes 1 and 2 do not serve")
    n = 4 if rig.CONTROL else 5
    gave_up = cluster.run(n, f"emberfs give-up 2 {cluster.mount(n)}", limit=20, show=True)[0] == 0
    said = cluster.run(n, f"emberfs node forget 2 {cluster.mount(n)} --abandon-copies", limit=8, show=True)[1]
    forgot = "is forgotten" in said
    time.sleep(4)
    figure = f"the healthy node 2 was given up: {gave_up}, and forgotten: {forgot}; the volume still serves: {rig.serves('m1/v')}"
    return not (gave_up or forgot), figure


rig.main(case, "etcd etcdctl nft nsenter")
