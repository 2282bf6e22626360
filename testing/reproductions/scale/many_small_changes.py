#!/usr/bin/env python3
"""Holes must be found and counted rightly in a file that has just had 100 small changes.

The file is 1 MiB of data and then a hole of 7 MiB. It is left for 5 s, so that it reaches the shared area.
VARIANT `hole` (the default): 100 scattered bytes of the data are overwritten. Right is: SEEK_HOLE from 0 gives 1 MiB.
VARIANT `quota`: the same, with the volume at its quota. Right is: overwriting the first 900 KiB works.
The control makes 20 changes.
"""

import os
import time

import rig
from machines import Machines

MIB = 1 << 20
# A turn shows nothing if a digest falls among its changes.
TURNS = 20


def case():
    m = Machines()
    m.volume("v")
    path, user = f"{m.mount(1)}/v/file", rig.Process()
    rig.save(path, b"d" * MIB), os.truncate(path, 8 * MIB)
    time.sleep(5)
    if rig.VARIANT == "quota":
        rig.must(f"emberfs volume set {m.mount(1)}/v --quota-bytes {os.stat(path).st_blocks * 512}")
    fd, answers = user.must(f"os.open('{path}', os.O_RDWR)"), []
    call, right = (
        (f"os.pwrite({fd}, b'e' * 921600, 0)", 921600)
        if rig.VARIANT == "quota"
        else (f"os.lseek({fd}, 0, os.SEEK_HOLE)", MIB)
    )
    while len(answers) < TURNS and set(answers) <= {right}:
        user.must(f"[os.pwrite({fd}, b'x', i * 4096) for i in range({20 if rig.CONTROL else 100})] and os.fsync({fd})")
        answers.append(user.ask(call))
        time.sleep(2)
    return answers == [right] * TURNS, f"got {answers}, and right is {right}"


rig.main(case, "etcd etcdctl nsenter")
