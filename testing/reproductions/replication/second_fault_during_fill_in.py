#!/usr/bin/env python3
"""A server dies, and a thin copy takes its seat. Once `repair_after_s` has passed, a second server dies.

VARIANT `racks` (the default): nine nodes in three racks. `four`: four nodes. `sites`: six nodes in three sites.
The spare nodes' links are narrow, so that a full copy takes a minute. On a real server it takes hours.
Right: the volume confirms writes again within 15 s of the second death.
The control has the second death at the same time, but `repair_after_s` keeps its default, and has not passed.
"""

import os
import time

import rig
from copies import copy_on, deliver, members
from faults import narrow
from fleet import Fleet
from rig import until

BALLAST_MB, MBIT, REPAIR_S = 150, 20, 12


def case():
    options = f"--thin-after 2 --repair-after {600 if rig.CONTROL else REPAIR_S}"
    if rig.VARIANT == "four":
        c = Fleet(4, options)
    elif rig.VARIANT == "sites":
        c = Fleet(6, options, sites=3)
    else:
        c = Fleet(9, options, rack=lambda n: n % 3)
    c.volume("v", primary=1, replicas="2,3")
    for k in range(BALLAST_MB // 10):
        rig.save(f"m1/v/old{k}", os.urandom(10 << 20))
    until("a healthy cluster", lambda: deliver("m1/v") and c.is_well())
    number = c.locate(1, "v")["volume"]
    for n in c.nodes[3:]:
        narrow(c, n, MBIT)

    c.kill(3)
    died = time.monotonic()
    until("the thin copy", lambda: deliver("m1/v") and 3 not in members(c, 1, "v"), REPAIR_S - 1)
    print("seated:", members(c, 1, "v"), copy_on(c, 1, number).get("thin_seat"))
    time.sleep(died + REPAIR_S + 8 - time.monotonic())
    rig.need(deliver("m1/v"), "the volume stopped before the second fault")
    print(rig.run("grep -h membership node1.log | cut -c1-200")[1])

    c.kill(2)
    took = rig.seconds_until(lambda: deliver("m1/v"), 15)
    if took is not None:
        return True, f"a write was confirmed {took} s after the second death"
    print(rig.run("emberfs status m1")[1])
    c.start(3)
    took = rig.seconds_until(lambda: deliver("m1/v"), 15)
    return False, "no write was confirmed for 15 s after the second death, " + (
        "nor for 15 s after the first server's return" if took is None else "until the first server returned"
    )


rig.main(case, "etcd etcdctl nft tc")
