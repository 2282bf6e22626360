#!/usr/bin/env python3
"""Node 1, of three in three sites, is 100 ms away until it has handed over its four volumes. Then its link is quick again.

Right: it is given no volume for a minute. This watches for 45 s.
In the control the link stays slow.
"""

import json
import time

import rig
from faults import Wire
from fleet import Fleet
from rig import must, until


def case():
    c = Fleet(3, sites=3, start=False)
    wire = Wire(1)
    c.start(*c.nodes)
    until("a healthy cluster", c.is_well)
    for primary, replicas, count in (1, "2,3", 3), (2, "3,1", 4), (3, "1,2", 4):
        c.volume(*(f"v{primary}{k}" for k in range(count)), primary=primary, replicas=replicas)

    def led():
        copies = json.loads(rig.run("emberfs status --json m2")[1])["engine"]["replication"]["volumes"]
        return [it["volume"] for it in copies if it["primary"] in (1, None)]

    time.sleep(32)  # Balancing begins after 30 s.
    before = led()
    rig.need(len(before) >= 3, f"node 1 leads only {before}")
    wire.delay(50)
    until("the straggler's handovers", lambda: not led(), 25)
    time.sleep(2)
    rig.need(not led(), "node 1 has a volume again already")
    if not rig.CONTROL:
        wire.delay(0)

    def is_leading():
        time.sleep(0.3)
        return json.loads(must("emberfs node list --json m2"))[0]["leads"] > 0

    took = rig.seconds_until(is_leading, 45)
    if took is None:
        return True, "the straggler led nothing for 45 s"
    time.sleep(10)
    return False, f"the straggler led again {took} s after its link recovered; it had led {before}, and now leads {led()}"


rig.main(case, "etcd etcdctl nft cc")
