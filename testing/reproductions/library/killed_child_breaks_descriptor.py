#!/usr/bin/env python3
"""A parent opens a file and forks. The child is killed while its `pwrite` on the inherited descriptor waits for a reader's
lease, whose node is paused for half a second.

Right: the parent has lost nothing, so it can still write, sync and read through its descriptor.
`truncate` calls `ftruncate` instead. `bare` runs on the bare mount. In the control the child is killed after its call has returned.
"""

import os
import signal
import time

import rig

TURNS = 4


def case():
    cluster = rig.Dev("--nodes 4")
    cluster.volume("v")
    daemon, reader, answers = cluster.pids(4)["daemon"], rig.Process(rig.LIBRARY), []
    change = "os.ftruncate(fd, 1)" if rig.VARIANT == "truncate" else "os.pwrite(fd, b'child', 0)"
    for turn in range(TURNS):
        parent = rig.Process({} if rig.VARIANT == "bare" else rig.LIBRARY)
        parent.must(f"[fd := os.open('{cluster.mount(1)}/v/f{turn}', os.O_RDWR | os.O_CREAT), os.write(fd, b'old'), os.fsync(fd)]")
        parent.must("(go := os.pipe())")
        child = parent.must(f"os.fork() or [os.read(go[0], 1), {change}, os.read(go[0], 1)]")
        for _ in range(5):
            reader.must(f"[far := os.open('{cluster.mount(4)}/v/f{turn}', os.O_RDONLY), os.read(far, 9), os.close(far)]")
            time.sleep(0.03)
        os.kill(daemon, signal.SIGSTOP)
        parent.must("os.write(go[1], b'.')")
        time.sleep(0.25)
        rig.CONTROL or os.kill(child, signal.SIGKILL)
        time.sleep(0.25)
        os.kill(daemon, signal.SIGCONT)
        time.sleep(0.5)
        parent.must(f"[os.kill({child}, 9), os.wait()]")
        answers.append([parent.ask(call) for call in ("os.pread(fd, 9, 0)", "os.pwrite(fd, b'new', 0)", "os.fsync(fd)")])
    broken = sum(any(map(rig.failed, it)) for it in answers)
    return not broken, f"{broken} of {TURNS} descriptors failed. The last one's read, write and fsync gave {answers[-1]}"


rig.main(case)
