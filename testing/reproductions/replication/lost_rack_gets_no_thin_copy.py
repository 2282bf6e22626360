#!/usr/bin/env python3
"""Sixteen nodes are in three racks, without sites. The rack that has ten of them loses power, and later a server of another rack dies.

Right: thin copies take the rack's seats on any of the four spare nodes that are up, so that the second death
stops no volume. `thin_after_s` is 2, and the second death comes 80 s after the first.
In the control only the rack's server that has a copy dies.
"""

import time

import rig
from copies import deliver, members
from fleet import Fleet
from rig import run, until

NODES, WAIT_S = 16, 80


def rack(node):
    return node % 3 if node <= 8 else 0


def case():
    c = Fleet(NODES, "--thin-after 2", rack=rack)
    c.volume("v", primary=4, replicas="5,6")
    until("a healthy cluster", lambda: deliver("m4/v") and c.is_well())

    c.kill(*([6] if rig.CONTROL else [n for n in c.nodes if rack(n) == 0]))
    seated = rig.seconds_until(lambda: time.sleep(0.5) or deliver("m4/v") and 6 not in members(c, 4, "v"), WAIT_S)
    print(run("grep -h 'membership: replacing' node4.log | cut -c1-27,100-200")[1])
    rig.need(deliver("m4/v"), "the volume stopped before the second fault")

    c.kill(5)
    took = rig.seconds_until(lambda: deliver("m4/v"), 15)
    seat = f"the seat was lent after {seated} s" if seated is not None else f"no seat was lent in {WAIT_S} s"
    return took is not None, f"{seat}; after the second death the volume {'stopped' if took is None else 'went on'}"


rig.main(case, "etcd etcdctl nft")
