#!/usr/bin/env python3
"""Node 3 is down, and nodes 1 and 2 confirm a message. They crash, and 64 KiB of each journal are zeroed from the message on.

Right: the message is mended from its mirrors, and `status` says so.
Control: the journals are not harmed.
"""

import os
from pathlib import Path

from rig import CONTROL, contents, eventually, main, need, save, serves
from servers import Ext4, Servers


def case() -> tuple[bool, str]:
    c = Servers(3, Ext4, 400, settings='polling = "never"', journal_mb=16)
    need(c.start(1, 2, 3), "the cluster has not started")
    c.volume("v")
    c.crash(3)
    need(eventually(lambda: serves("m1/v"), 20), "two copies do not serve")
    message = os.urandom(5000)
    save("m1/v/message", message)
    c.crash(1, 2)
    for n in () if CONTROL else (1, 2):
        with Path(c.data(n), "log/journal").open("r+b", 0) as file:
            os.pwrite(file.fileno(), bytes(64 << 10), file.readall().index(message[:64]) // 4096 * 4096)
            os.fsync(file.fileno())
    is_there = c.start(1, 2, 3) and serves("m1/v") and contents("m1/v/message") == message
    reports = sum("mended" in c.status(n) for n in (1, 2))
    figure = f"the message is {'there' if is_there else 'lost'}, and {reports} nodes report a repair"
    return is_there and (CONTROL or reports == 2), figure


main(case, "etcd etcdctl cc losetup mkfs.ext4")
