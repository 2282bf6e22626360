#!/usr/bin/env python3
"""SX1. 1,500 processes under the library make their first change at once, on a healthy cluster.

Right: no delivery takes over 5 s. Control: each process has made one change before, and so has its exit guard.
"""

import rig
from arrivals import Cluster, Load, total

COUNT = 1500


def case():
    cluster = Cluster(volumes=1)
    seen = total(Load("first", f"{cluster.mount(1)}/v0", COUNT, int(rig.CONTROL)).seconds())
    is_right = seen.done == COUNT and seen.longest_ms < 5000
    return is_right, f"{seen.done} of {COUNT} delivered within 30 s, the slowest in {seen.longest_ms} ms"


rig.main(case, "cc")
