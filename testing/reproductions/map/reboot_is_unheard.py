#!/usr/bin/env python3
"""Node 1 leads a volume, and is cut off from etcd alone. Node 3 reaches etcd, and is rebooted.

Right: node 3 can write to the volume again while the cut lasts, as in release 0.6.
Control: node 1 reaches etcd.
"""

from pathlib import Path

import rig
from fleet import Fleet
from rig import CONTROL, must, until


def case() -> str | None:
    f = Fleet(3)
    f.volume("v")
    if not CONTROL:
        f.cut(1, 100)
    f.stop(3)
    Path("boot_id").write_text("another boot\n")
    must("mount --bind boot_id /proc/sys/kernel/random/boot_id")  # This /proc is the case's own.
    f.start(3), until("the mount", lambda: f.is_mounted(3))
    is_served = rig.eventually(lambda: rig.serves("m3/v"), 15)
    f.heal(), until("the volume, once the cut has ended", lambda: rig.serves("m3/v"))
    return None if is_served else "the rebooted node is not served until the primary reaches etcd"


rig.check(case, tools="etcd etcdctl nft nsenter")
