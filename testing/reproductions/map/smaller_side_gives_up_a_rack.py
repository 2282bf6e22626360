#!/usr/bin/env python3
"""Five nodes, of which 3 and 4 share a rack. Nodes 2 and 5 are cut off together from nodes 1, 3 and 4, which serve a volume. All reach etcd.

Right (BD4): on node 5, `give-up --rack` of the healthy nodes 3 and 4 is refused, as `give-up 3,4` is.
The control leaves node 3 alone in its rack.
"""

import time

import rig
from fleet import Fleet


def case():
    f = Fleet(5, start=False)
    if not rig.CONTROL:
        rig.must("emberfs enroll 4 --dir cluster --renew --rack r3")
    f.start(*f.nodes)
    rig.until("the cluster", lambda: all(f.is_mounted(n) and f.is_healthy(n) for n in f.nodes))
    f.cut(2, 1, 3, 4), f.cut(5, 1, 3, 4)
    time.sleep(4)
    rig.need(rig.serves("m3"), "node 3 does not serve")
    rig.need(f.run(5, "emberfs give-up 3,4 m5", show=True)[0], "the numbered form succeeds")
    code = f.run(5, "emberfs give-up --rack r3 --without-catching-up m5", show=True)[0]
    time.sleep(2)
    f.run(1, "emberfs node list m1", show=True)
    return code != 0, f"the smaller side gave up the healthy rack: {code == 0}; the volume serves: {rig.serves('m1')}"


rig.main(case, "etcd etcdctl nft nsenter")
