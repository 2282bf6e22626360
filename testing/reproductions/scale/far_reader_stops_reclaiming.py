#!/usr/bin/env python3
"""One distant node that looks at a volume limits its reclaiming to 64 files a round trip. Deleted mail then fills the disks.

Nodes 1 to 3 hold a volume, on disks of 64 GB with about 500 MB left for mail. Node 4 has no copy, is 80 ms away, and lists one directory every second.
Node 1 delivers 1,600 messages of 32 KB a second for 40 s. Each replaces an older one, so about 5 MB are alive.
Right: no delivery fails. At worst the writers are slowed ("a disk is nearly full of deleted data" in semantics.md).
Control: node 4 is as far away, and does not use the volume.
"""

import os
import time

import rig
from faults import Wire
from machines import Machines
from overload import Witness, free_mb, large_disk, note
from rig import CONTROL


def case():
    m = Machines(4, journal_mb=32, cache_mb=64, settings='polling = "never"', make_disk=large_disk(1700))
    m.volume("v")
    os.mkdir(f"{m.mount(1)}/v/quiet")
    wire = Wire(4, "hub")
    wire.delay(40)

    def look():
        while True:
            os.listdir(f"{m.mount(4)}/v/quiet"), time.sleep(1)

    CONTROL or rig.background(look)
    time.sleep(2)
    loads = [rig.load(f"mail {m.mount(1)}/v/user{n} 32000 200") for n in range(8)]
    counts = [0] * len(loads)

    def count(n):
        while dots := os.read(loads[n].stdout.fileno(), 4096):
            counts[n] += len(dots)

    [rig.background(count, n) for n in range(len(loads))]
    witness, most, free = Witness(f"{m.mount(1)}/v"), 0, free_mb(1)
    for _ in range(10):
        time.sleep(4)
        most = max(most, used := free - free_mb(1))
        note(f"{sum(counts)} deliveries, {used} MB on disk 1,", witness.result(time.monotonic() - 4))
    [it.kill() for it in loads + [wire.child]]
    outcomes, _ = witness.result()
    alive = rig.must(f"du -sm {m.mount(1)}/v | cut -f1")
    return set(outcomes) == {"ok"}, f"with {alive} MB of mail, a disk had filled by {most} MB, and another user's deliveries gave {outcomes}"


rig.main(case, "cc etcd etcdctl nsenter mkfs.ext4")
