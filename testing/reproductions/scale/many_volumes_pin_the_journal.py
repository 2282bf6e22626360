#!/usr/bin/env python3
"""While digestion lags, the journal of a node with many volumes frees nothing for seconds, and small mail gets EIO.

Three nodes with the default journal lead 32 volumes each, and digest 8 MiB/s (`emberfs dev slow --digest-mb`).
288 processes deliver synced messages of 8 KB for 40 s. No node is lost, and no write is large.
Right: the writers are only slowed. No call fails ("Backpressure" in design.md, and "two or three disks are slow" in semantics.md).
Control: the same processes and disks, with one volume on each node.
"""

import collections

import rig
from overload import Flood
from rig import CONTROL

VOLUMES, WRITERS = (1, 96) if CONTROL else (32, 3)


def case():
    cluster = rig.Dev(journal_mb=256)
    names = {n: [f"v{n}-{v}" for v in range(VOLUMES)] for n in (1, 2, 3)}
    for n in names:
        cluster.volume(*names[n], primary=n, replicas=f"{n % 3 + 1},{(n + 1) % 3 + 1}")
    for n in names:
        cluster.fault(f"slow {n} --digest-mb 8")
    floods = [Flood(f"{cluster.mount(n)}/{name}/mail {WRITERS} 40 8000 200") for n in names for name in names[n]]
    results = [flood.child.wait() or flood.result() for flood in floods]
    errors = sum((collections.Counter(it[1]) for it in results), collections.Counter())
    done, longest = sum(it[0] for it in results), max(it[2] for it in results)
    return not errors, f"{3 * VOLUMES} volumes: {done} deliveries, the longest call took {longest} s, and these failed: {dict(errors)}"


rig.main(case, "cc")
