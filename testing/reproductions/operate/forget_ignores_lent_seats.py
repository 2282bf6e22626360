#!/usr/bin/env python3
"""Four nodes. Node 3 is rebooting, and thin copies have its seats. It has one of the three full copies of the old mail.

Right: `node forget 3` is refused, since the node has not been drained and `--abandon-copies` is not given.
In the control no seat has been lent.
"""

import os
import time

import rig
from fleet import Fleet
from rig import say


def case():
    cluster = Fleet(4, "--thin-after " + ("600" if rig.CONTROL else "2"))
    m = cluster.mount(1)
    cluster.volume("v", primary=1, replicas="2,3")
    rig.save(f"{m}/v/old", os.urandom(1 << 20))
    cluster.wait_healthy(), cluster.stop(3)
    if not rig.CONTROL:
        rig.until("the thin copies", lambda: all(4 in it for it in cluster.list_volumes().values()))
    time.sleep(1)
    holds = cluster.list_nodes()[3]["holds"]
    planned = say(f"emberfs node drain 3 --dry-run {m}")[1].count("Would move")
    say(f"emberfs node forget 3 {m}", limit=20)
    state = cluster.list_nodes()[3]["state"]
    return state != "forgotten", f"node 3 held {holds} copies, `drain --dry-run` named {planned}, and after `forget` it is {state}"


rig.main(case, "etcd etcdctl nft nsenter")
