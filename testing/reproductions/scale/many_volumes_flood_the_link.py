#!/usr/bin/env python3
"""Large writers that are spread over a node's volumes fill its link with seconds of records, and all its volumes give EIO.

Node 1 leads 36 volumes, and has a link of 400 Mbit/s. For 20 s, 128 of its processes write messages of 1 MB into 32 of them.
Users on nodes 1 and 2 deliver small mail to the other four. Every node is up, and the disks are fast.
Right: the large writes wait outside the stream, or fail. No small delivery fails ("Backpressure" in design.md).
Control: the same writers all use one volume.
"""

import collections

import rig
from faults import narrow
from machines import Machines
from overload import Flood, Witness, metrics
from rig import CONTROL


def case():
    m = Machines(disk_mb=2000, journal_mb=256, settings='polling = "never"')
    busy, quiet = [f"busy{v}" for v in range(32)], [f"quiet{v}" for v in range(4)]
    m.volume(*busy, *quiet)
    narrow(m, 1, 400)
    witnesses = [Witness(f"{m.mount(n)}/{name}") for n in (1, 2) for name in quiet]
    floods = [Flood(f"{m.mount(1)}/{busy[0 if CONTROL else v]}/user{v} 4 20 1000000 1") for v in range(32)]
    results = [flood.child.wait() or flood.result() for flood in floods]
    errors = sum((collections.Counter(it[1]) for it in results), collections.Counter())
    print(f"{sum(it[0] for it in results)} large messages were written, and these calls failed: {dict(errors)}")
    small = [it.result() for it in witnesses]
    outcomes = sum((collections.Counter(it[0]) for it in small), collections.Counter())
    fences = sum(metrics(n).get("emberfs_fences_total", 0) for n in m.nodes)
    longest = max(it[1] for it in small)
    return set(outcomes) == {"ok"}, f"small mail in quiet volumes: {dict(outcomes)}, the longest took {longest} s; {fences:.0f} fences"


rig.main(case, "cc etcd etcdctl nsenter tc")
