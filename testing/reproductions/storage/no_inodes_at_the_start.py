#!/usr/bin/env python3
"""Another program uses up the inodes of node 3's disk. The node is reloaded. Then that program's files are deleted.

Right: the node catches up by itself, so the cluster is healthy within 40 s.
The control uses up the disk's bytes instead.
"""

import os
import time

import rig
import servers
from rig import must, run


def case():
    c = servers.Servers(disk=servers.Ext4, mb=400, journal_mb=16)
    rig.need(c.start(1, 2, 3), "the nodes did not start")
    c.volume("v")

    def deliver():
        return [rig.save(f"{c.mount(1)}/v/{time.time_ns()}", os.urandom(9000)) for _ in range(50)]

    deliver(), time.sleep(5)
    fill = "cat /dev/zero >>large" if rig.CONTROL else "seq 300000 | xargs touch 2>&1 | head -1"
    rig.need("No space" in run(f"mkdir disk3/other && cd disk3/other && {fill}")[1], "the disk did not fill")
    os.kill(c.daemon(3), 15), time.sleep(5)
    deliver()
    must("rm -r disk3/other && sync -f disk3")
    is_healthy = rig.eventually(lambda: time.sleep(1) or c.is_healthy(1, "--cluster"), 40)
    print(must("df -m --output=avail,iavail disk3"), c.complaints(3, 3), c.status(3)[:300], sep="\n")
    return is_healthy, f"node 3 is {'' if is_healthy else 'not '}healthy after its disk has got its room back"


rig.main(case, "etcd etcdctl cc losetup mkfs.ext4")
