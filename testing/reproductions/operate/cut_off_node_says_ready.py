#!/usr/bin/env python3
"""Four nodes. Node 3 is cut off from its peers, but reaches etcd. Its load balancer has taken its clients away. Thin copies take its seats.

Right: its `/readyz` keeps giving 503, and its `status` does not say healthy, since every call there fails.
In the control no seat is lent.
"""

import rig
from fleet import Fleet
from rig import say


def case():
    cluster = Fleet(4, "--thin-after " + ("600" if rig.CONTROL else "5"))
    cluster.volume("v", primary=1, replicas="2,3")
    rig.save(f"{cluster.mount(1)}/v/mail", b"mail"), cluster.wait_healthy()
    cluster.cut(3, 1, 2, 4)

    def is_ready():
        return cluster.must(3, 'curl -s -o /dev/null -w "%{http_code}" http://127.0.0.1:7480/readyz') == "200"

    rig.until("node 3 to notice", lambda: not is_ready())
    rig.CONTROL or rig.until("the thin copies", lambda: all(4 in it for it in cluster.list_volumes().values()))
    says_ready = rig.eventually(is_ready, 15)
    status, _ = say(f"emberfs status {cluster.mount(3)}")
    rig.need(not rig.serves(f"{cluster.mount(3)}/v"), "node 3 is not cut off")
    return not says_ready and status != 0, f"/readyz gives {200 if says_ready else 503}; status exits with {status}, and a delivery there fails"


rig.main(case, "etcd etcdctl nft nsenter curl")
