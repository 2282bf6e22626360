#!/usr/bin/env python3
"""Four nodes. Another program fills node 3's disk, and its copies are rebuilt elsewhere.

Variant `rebalance`: the operator adds node 5, and runs `rebalance`.
Right: the command ends, with or without an error, and node 5 has got its share.
Variant `create`: the operator runs `volume create --spread` five times, and mail is delivered to each new volume.
Right: no delivery fails, since three nodes have room.
In the control the disk has room again.
"""

import os
import time

import rig
from fleet import Fleet
from rig import must, say


def case():
    cluster = Fleet(4, "--repair-after 6", start=False)
    must("mkdir data3 && mount -t tmpfs -o size=400m,mode=700 disk data3")
    cluster.start(*cluster.nodes), cluster.wait_healthy()
    m = cluster.mount(1)
    must("emberfs volume create --spread " + " ".join(f"{m}/v{i}" for i in range(19)))
    [rig.save(f"{m}/v{i}/mail", os.urandom(1 << 18)) for i in range(19)]
    rig.run("dd if=/dev/zero of=data3/filler bs=1M; truncate -s -3M data3/filler")
    rig.until("the rebuilds", lambda: cluster.list_nodes()[3]["holds"] == 0)
    cluster.add(5, "--rack r5")
    rig.until("node 5", lambda: cluster.is_mounted(5) and cluster.is_healthy(5))
    if rig.CONTROL:
        os.remove("data3/filler"), cluster.wait_healthy()
    if rig.VARIANT == "create":
        refused = 0
        for i in range(5):
            say(f"emberfs volume create --spread {m}/new{i}")
            refused += not rig.serves(f"{m}/new{i}")
            time.sleep(1)
        return not refused, f"{refused} of 5 first deliveries failed"
    code, _ = say(f"emberfs rebalance {m}", limit=70)
    say(f"emberfs status --cluster {m}")
    holds = cluster.list_nodes()[5]["holds"]
    ending = f"exited with {code}" if code in range(128) else "has not ended in 70 s"
    return code in range(128) and holds >= 10, f"rebalance {ending}; node 5 holds {holds} copies, and its share is 12 or more"


rig.main(case, "etcd etcdctl nft nsenter")
