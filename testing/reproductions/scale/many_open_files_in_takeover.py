#!/usr/bin/env python3
"""SX2. Node 4 has many idle files open in 32 volumes, and their primary, node 1, is killed.

Right: light mail on node 4 gets no error, never waits 5 s, and is served in the last ten of the 30 s that follow.
Control: 2,000 files. The variant is `mount` or `library`, a colon, and the number of files.
"""

import time

import rig
from arrivals import Cluster, Load, total

WAY, COUNT = rig.VARIANT.split(":")
VOLUMES, RATE = 32, 400
rig.LIMIT_S = 290


def case():
    cluster = Cluster(VOLUMES, nodes=4)
    count = 2000 if rig.CONTROL else int(COUNT)
    Load("fill", cluster.mount(1), VOLUMES, count, 1000)
    holder = Load("hold", cluster.mount(4), VOLUMES, count, 1000, env=rig.LIBRARY if WAY == "library" else {})
    mail = Load("mail", cluster.mount(4), VOLUMES, RATE, 33)
    time.sleep(3)
    cluster.fault("kill 1")
    seconds = mail.seconds()
    rig.need(holder.process.poll() is None, "the files are no longer open")
    seen, late = total(seconds), total(seconds[-10:]).done
    is_right = seen.longest_ms < 5000 and not seen.failed and late > 7.5 * RATE
    return is_right, (
        f"{count} files: the longest delivery took {seen.longest_ms} ms, {seen.failed} failed, "
        f"and {late} of {10 * RATE} were made in the last 10 s"
    )


rig.main(case, "cc")
