#!/usr/bin/env python3
"""No fault. Under the library, six processes on three nodes take and release one flock in turn. They do so through lazy descriptors, and through real ones,
which any process has after it has started a child. Rounds of the two alternate. Right: real ones reach 72% of the lazy ones' rate, as they reached about 100% before.
Control: all descriptors are lazy."""

import time

import rig


def case():
    (cluster := rig.Dev()).volume("v")
    rig.save(f"{cluster.mount(1)}/v/f", b"")
    groups, totals = [[rig.Process(rig.LIBRARY) for _ in range(6)] for _ in range(2)], [0, 0]
    for is_real, group in enumerate(groups):
        for n, it in enumerate(group):
            it.must(f"(fd := os.open('{cluster.mount(1 + n % 3)}/v/f', os.O_RDWR)), os.set_inheritable(fd, True), {is_real and not rig.CONTROL} and os.system('true')")
    for turn in range(20):
        end = time.time() + 0.5
        for it in groups[turn % 2]:
            it.begin(f"sum(not (fcntl.flock(fd, 2) or fcntl.flock(fd, 8)) for _ in iter(lambda: __import__('time').time() < {end}, False))")
        totals[turn % 2] += sum(it.answer() for it in groups[turn % 2])
    return totals[1] >= 0.72 * totals[0], f"{totals[0]} locks through lazy descriptors and {totals[1]} through real ones: {totals[1] / totals[0]:.0%}"


rig.main(case)
