#!/usr/bin/env python3
"""TH12. While digestion lags, each chunk of a new copy waits behind a digest of every busy volume, on both nodes.

Node 1 leads 32 volumes with replicas on nodes 2 and 4. Those three digest 8 MiB/s, and 64 processes deliver 32 KB without a rest.
A quiet volume of 200 MB is then moved to node 4. At `rebuild_floor_mb` that takes 7 s.
Right: the move ends within 36 s, and no delivery fails.
Control: digestion is not limited.
"""

import contextlib
import subprocess
import time

import rig
from overload import Flood
from rig import CONTROL, must

LIMIT_S = 36


def case() -> tuple[bool, str]:
    cluster = rig.Dev("--nodes 4")
    top, names = cluster.mount(1), [f"v{v}" for v in range(32)]
    cluster.volume(*names, primary=1, replicas="2,4")
    cluster.volume("quiet", primary=1, replicas="2,3")
    must(f"head -c 200M /dev/urandom >{top}/quiet/file && sync {top}/quiet/file")
    for n in () if CONTROL else (1, 2, 4):
        cluster.fault(f"slow {n} --digest-mb 8")
    floods = [Flood(f"{top}/{name}/mail 2 45 32000 50") for name in names]
    time.sleep(8)
    began, move = time.monotonic(), subprocess.Popen(f"emberfs volume move {top}/quiet --to 4".split())
    with contextlib.suppress(subprocess.TimeoutExpired):
        move.wait(LIMIT_S)
    is_moved, took = move.returncode == 0, time.monotonic() - began
    move.kill()
    errors = [it[1] for it in (flood.child.wait() or flood.result() for flood in floods) if it[1]]
    return is_moved and not errors, f"after {took:.1f} s the move had {'' if is_moved else 'not '}ended, and these calls failed: {errors}"


rig.main(case, "cc")
