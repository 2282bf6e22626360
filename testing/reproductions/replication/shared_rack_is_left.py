#!/usr/bin/env python3
"""Four nodes are in three racks. One rack dies, and its copy is rebuilt beside another. Then the rack returns.

Right: the volume gets a copy in each rack again, without `rebalance`.
"""

import rig
from fleet import Fleet


def case() -> tuple[bool, str]:
    cluster = Fleet(4, "--thin-after 1 --repair-after 4", rack=lambda node: 2 if node == 4 else node)
    cluster.volume("v", primary=1, replicas="2,3")
    rig.save("m1/v/old", b"old"), cluster.wait_healthy()
    cluster.kill(3)
    rig.until("the rebuild", lambda: 4 in cluster.list_volumes()["/v"] and "thin copy" not in rig.run("emberfs status m1")[1])
    cluster.start(3)
    is_apart = rig.eventually(lambda: 3 in cluster.list_volumes()["/v"], 60)
    return is_apart and rig.contents("m3/v/old") == b"old", f"the copies are on nodes {cluster.list_volumes()['/v']}"


rig.main(case, "etcd etcdctl nft nsenter")
