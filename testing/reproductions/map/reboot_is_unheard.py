#!/usr/bin/env python3
"""Node 1 leads a volume, and is cut off from etcd alone. Node 3 reaches etcd, and is rebooted.

Right: node 3 can write to the volume again while the cut lasts, as in release 0.6.
With `full`, nothing is cut, but etcd refuses writes. Control: neither.
"""

import os
from pathlib import Path

import rig
from fleet import URL, Fleet
from rig import CONTROL, must, until


def set_full(f: Fleet, is_full: bool) -> None:
    f.stop_etcd()
    os.environ["ETCD_QUOTA_BACKEND_BYTES"] = "1" if is_full else "0"
    f.start_etcd()
    is_full or must(f"etcdctl --endpoints {URL} alarm disarm")
    rig.need((rig.run(f"etcdctl --endpoints {URL} put x y")[0] != 0) == is_full, "etcd's quota has no effect")


def case() -> str | None:
    f = Fleet(3)
    f.volume("v")
    is_full = rig.VARIANT == "full"
    if not CONTROL:
        set_full(f, True) if is_full else f.cut(1, 100)
    f.stop(3)
    Path("boot_id").write_text("another boot\n")
    must("mount --bind boot_id /proc/sys/kernel/random/boot_id")  # This /proc is the case's own.
    f.start(3), until("the mount", lambda: f.is_mounted(3))
    is_served = rig.eventually(lambda: rig.serves("m3/v"), 15)
    set_full(f, False) if is_full else f.heal()
    until("the volume, once the fault has ended", lambda: rig.serves("m3/v"))
    return None if is_served else "the rebooted node is not served until the fault ends"


rig.check(case, tools="etcd etcdctl nft nsenter")
