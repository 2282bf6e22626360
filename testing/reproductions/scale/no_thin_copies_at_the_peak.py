#!/usr/bin/env python3
"""Servers that are behind with their load seat no thin copies, so a second death stops volumes.

Four nodes share four processors. Nodes 1, 3 and 4 each get a server's load. Node 2 dies, with `thin_after_s = 3`.
Node 1 leads 32 small volumes on nodes 1, 2 and 3. At `rebuild_floor_mb`, node 4 would have them all within seconds.
Node 3 dies 30 s after node 2. Right: all 32 volumes take mail 8 s later.
Control: a twentieth of the load.
"""

import time

import rig
from machines import Machines
from overload import keep_to_cores, large_disk, metrics, note, server_loads
from rig import CONTROL

VOLUMES = 32


def case():
    keep_to_cores(4)
    m = Machines(4, journal_mb=64, cache_mb=128, settings='polling = "never"\nthin_after_s = 3', make_disk=large_disk(20000))
    names = {n: [f"v{n}-{v}" for v in range(VOLUMES)] for n in (1, 3, 4)}
    for n, replicas in (1, "2,3"), (3, "4,1"), (4, "1,3"):
        m.volume(*names[n], primary=n, replicas=replicas)
    paths = {n: [f"{m.mount(n)}/{name}" for name in names[n]] for n in names}
    loads = server_loads(paths.values(), f"--percent {5 if CONTROL else 100} --seconds 35")
    time.sleep(4)
    m.isolate(2), m.kill(2)
    began = time.monotonic()
    while time.monotonic() < began + 30:
        time.sleep(3)
        seats = sum(value for name, value in metrics(1).items() if name.startswith("emberfs_volume_thin_seat") and "/v1-" in name)
        imported = metrics(4).get("emberfs_imported_bytes_total", 0) / 1e6
        note(f"{seats:.0f} thin copies are seated, and node 4 has imported {imported:.0f} MB")
    m.isolate(3), m.kill(3)
    time.sleep(8)
    stopped = sum(not rig.serves(path) for path in paths[1])
    [it.kill() for it in loads]
    return not stopped, (
        f"{stopped} of {VOLUMES} volumes stopped at a second death 30 s after the first, "
        f"when {seats:.0f} had a thin copy and their node had imported {imported:.0f} MB"
    )


rig.main(case, "etcd etcdctl nsenter mkfs.ext4")
