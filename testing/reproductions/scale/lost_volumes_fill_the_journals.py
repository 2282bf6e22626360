#!/usr/bin/env python3
"""Volumes that have lost two copies must not stop a volume whose three copies are sound.

The volume `sound` is on nodes 1, 4 and 5. Each of those also leads 12 volumes with replicas on nodes 2 and 3. Journals have 64 MB.
In each of the 36, 58 threads write and fsync a message every few seconds, on the bare mount. Nodes 2 and 3 are cut off.
Right is: writes and fsyncs in `sound` go on without an error. In the control no node is cut off.
VARIANT names the nodes that have such writers, by default `145`. The writers are killed 15 s after the cut.
"""

import subprocess
import sys
import time

import rig
from machines import Machines

WRITER = """if True:
    import os, random, sys, threading, time
    def deliver(path, mail, pause):
        while True:
            time.sleep(random.random() * 4)
            try:
                with open(path, "r+b" if os.path.exists(path) else "wb", 0) as file:
                    while True:
                        file.seek(0), file.write(mail), os.fsync(file.fileno()), time.sleep(pause)
            except OSError:
                pass
    for i, kind in enumerate([(bytes(1000000), 2)] * int(sys.argv[2]) + [(bytes(50000), 2.5)] * int(sys.argv[3])):
        threading.Thread(target=deliver, args=[f"{sys.argv[1]}{i}", *kind]).start()"""


def case():
    count, large, small, journal_mb, busy = 12, 8, 50, 64, [int(it) for it in rig.VARIANT or "145"]
    m = Machines(5, journal_mb=journal_mb, disk_mb=1200)
    for n in busy:
        m.volume(*[f"v{n}-{i}" for i in range(count)], primary=n)
    m.volume("sound", replicas="4,5")
    user = rig.Process()
    fd = user.must(f"os.open('{m.mount(4)}/sound/file', os.O_RDWR | os.O_CREAT)")
    writers = []
    for n, i in [(n, i) for n in busy for i in range(count)]:
        writers.append(
            subprocess.Popen([sys.executable, "-c", WRITER, f"{m.mount(n)}/v{n}-{i}/file", str(large), str(small)])
        )
    time.sleep(7)
    if not rig.CONTROL:
        m.isolate(2), m.isolate(3)
    start, calls = time.monotonic(), []
    while (began := time.monotonic()) < start + 30:
        while began > start + 15 and writers:
            writers.pop().kill()
        calls.append((user.ask(f"os.pwrite({fd}, b'x' * 4096, 0) and os.fsync({fd})"), time.monotonic() - began))
        time.sleep(0.02)
    errors = [it for it, _ in calls if it]
    return (
        not errors,
        f"{len(errors)} of {len(calls)} synced writes failed {sorted(set(errors))}, the last gave {calls[-1][0] or 'success'}, and the longest took {max(it for _, it in calls):.1f} s",
    )


rig.main(case, "etcd etcdctl nsenter")
