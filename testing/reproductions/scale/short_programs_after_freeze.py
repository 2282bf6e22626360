#!/usr/bin/env python3
"""SX3. 200 programs a second each deliver one message under the library, and their daemon is frozen for 2.5 s.

Right: from 10 s after the freeze, at least 150 messages a second arrive. Control: the same on the bare mount.
"""

import time

import rig
from arrivals import Cluster, Load, total

RATE = 200


def case():
    cluster = Cluster(volumes=8)
    programs = Load("spawn", cluster.mount(1), 8, RATE, 22, env={} if rig.CONTROL else rig.LIBRARY)
    time.sleep(4.5)
    cluster.freeze(1, 2.5)
    seconds = programs.seconds()
    rig.need(total(seconds[:4]).done > 3 * RATE, "this machine cannot start so many programs")
    rate = total(seconds[-5:]).done // 5
    return rate >= RATE * 0.75, f"10 to 15 s after the freeze, {rate} of {RATE} messages a second were delivered"


rig.main(case, "cc")
