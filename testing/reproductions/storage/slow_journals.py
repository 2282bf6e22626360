#!/usr/bin/env python3
"""The journals are on ext4, and every flush of all three takes MS milliseconds longer. The variant is WHAT-MS.

takeover  The primary dies. Another node's next change should wait for the takeover, and succeed.
loaded    The same, but a process has been writing and syncing, so the disks are known to be slow.
writes    Three processes write and sync for 12 s. None should get an error.

The control slows no disk. (On tmpfs a marker needs no flush, so `dev slow` costs only one there.)
"""

import os
import time

import rig
from servers import Ext4


def case():
    what, ms = rig.VARIANT.split("-")
    disk = Ext4(f"{rig.WORK}/logs", 120)
    cluster = rig.Dev(f"--log-dir {disk.path}", journal_mb=16)
    cluster.volume("v")
    top, results = f"{cluster.mount(3)}/v", []
    files = [os.open(f"{top}/{n}", os.O_CREAT | os.O_WRONLY) for n in range(3)]
    for fd in files:
        os.fsync(fd)
    for node in () if rig.CONTROL else (1, 2, 3):
        cluster.fault(f"slow {node} --flush-ms {ms}")

    def attempt(call):
        began, is_done = time.monotonic(), True
        try:
            call()
        except OSError:
            is_done = False
        results.append((time.monotonic() - began, is_done))
        return is_done

    def write(n):
        while time.monotonic() < began + 12 and attempt(lambda: (os.write(files[n], bytes(4000)), os.fsync(files[n]))):
            time.sleep(0.013 * n)

    for _ in range(12 * (what == "loaded")):
        os.write(files[0], bytes(4000)), os.fsync(files[0])
    if what != "writes":
        cluster.fault("kill 1")
        began = time.monotonic()
        rig.eventually(lambda: attempt(lambda: os.mkdir(f"{top}/{time.monotonic_ns()}")), 60)
    else:
        began = time.monotonic()
        for thread in [rig.background(write, n) for n in range(3)]:
            thread.join()
    good = sum(is_done for _, is_done in results)
    return good == len(results), (
        f"{good} of {len(results)} calls succeeded in {time.monotonic() - began:.1f} s; "
        f"the longest took {max(results)[0]:.1f} s"
    )


rig.main(case, "cc losetup mkfs.ext4")
