#!/usr/bin/env python3
"""As mail fills the disks of a healthy cluster, writers under the library lose writes that have returned, and get EIO in place of ENOSPC.

The three disks have 64 GB, and about 20 MB left for mail. Sixteen processes on the primary deliver synced messages of 2 KB until each has had ENOSPC.
The disks then get room again, and all this is done four times.
Right: ENOSPC is the only error, and nobody is fenced.
Control: the same writers on the bare mount.
"""

import collections

import rig
from machines import Machines
from overload import Flood, free_mb, large_disk, metrics, note
from rig import CONTROL, must, need

LOW_MB = 1024


def case():
    m = Machines(journal_mb=32, cache_mb=512, settings='polling = "never"', make_disk=large_disk(2000))
    m.volume("v")
    errors = collections.Counter()
    for turn in range(4):
        for n in m.nodes:
            must(f"fallocate -l {free_mb(n) - LOW_MB - 20}M disk{n}/filler")
        top = f"{m.mount(m.locate(1, 'v')['primary'])}/v/mail{turn}"
        flood = Flood(f"{top} 16 20 2000", ({} if CONTROL else rig.LIBRARY) | {"STOP_AT_ENOSPC": "1"})
        flood.child.wait()
        done, seen, _ = flood.result()
        note(f"{done} deliveries, and then", seen)
        need(any("ENOSPC" in it for it in seen), "the disks did not fill up")
        errors.update(seen)
        must("rm disk?/filler")
        rig.until("room", lambda: m.is_healthy(1, "--cluster"))
    wrong = {name: count for name, count in errors.items() if "ENOSPC" not in name}
    fences = sum(metrics(n)["emberfs_fences_total"] for n in m.nodes)
    return not wrong and not fences, f"four times full, without a fault: {fences:.0f} fences, and these errors besides ENOSPC: {wrong}"


rig.main(case, "cc etcd etcdctl nsenter mkfs.ext4")
