#!/usr/bin/env python3
"""A node starts while its main disk hangs.

Right: it serves its mount through the other copies, as a node does whose disk hangs later or fails.
Control: the disk works.
"""

import time

from rig import CONTROL, eventually, main, need, run, save
from servers import Ext4, Servers, Tmpfs


def case() -> tuple[bool, str]:
    c = Servers(3, lambda path, mb: (Ext4 if path.endswith("3") else Tmpfs)(path, mb), 300, 'polling = "never"', 16)
    need(c.start(1, 2, 3), "the cluster has not started")
    c.volume("v")
    save("m1/v/mail", b"mail")
    c.stop(3)
    c.disks[3].tell(f"hang {int(not CONTROL)}")
    try:
        c.boot(3)
        is_read = eventually(lambda: time.sleep(0.2) or run("cat m3/v/mail", limit=5)[1] == "mail", 8)
    finally:
        c.disks[3].tell("hang 0")
    need(eventually(lambda: c.is_healthy(3), 30), "the node has not started once its disk worked")
    return is_read, f"node 3 {'serves' if is_read else 'does not serve'} its mount"


main(case, "etcd etcdctl cc losetup mkfs.ext4")
