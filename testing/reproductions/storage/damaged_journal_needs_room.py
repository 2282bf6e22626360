#!/usr/bin/env python3
"""Node 3's `log_dir` is a small disk of its own, which is one and a half times as large as its journal.

The node crashes, and one bit of a message in its journal is flipped, and its mirror is ruined. The two other copies are sound.

Right: the node starts, and catches up by itself.
Control: that disk has room for two journals.
"""

import os
import time
from pathlib import Path

from rig import CONTROL, WORK, main, must, need, run, save
from servers import Ext4, Servers, ruin_mirror


def case():
    c = Servers(3, settings='polling = "never"', journal_mb=64)
    Ext4(f"{WORK}/fast", 200 if CONTROL else 110)
    c.set(3, f'log_dir = "{WORK}/fast/log"')
    need(c.start(1, 2, 3), "the cluster has not started")
    c.volume("v")
    print(must(f"emberfs doctor --config {c.config(3)} | grep -w journal; df -h fast"))
    message = os.urandom(1000)
    save("m1/v/first", message), save("m1/v/second", b"mail")
    time.sleep(0.3)
    c.crash(3)
    with open("fast/log/journal", "r+b") as file:
        at = file.read().find(message)
        need(at > 0, "the journal lacks the message")
        os.pwrite(file.fileno(), bytes([message[0] ^ 1]), at), os.fsync(file.fileno())
    ruin_mirror(Path("fast/log/journal"), message[:64])
    is_healthy = c.start(3, limit=20)
    print(run("tail -3 node3.log")[1])
    return (
        is_healthy,
        "node 3 is healthy" if is_healthy else f"node 3 has not started; its exit code is {c.processes[3].poll()}",
    )


main(case, "etcd etcdctl cc losetup mkfs.ext4")
