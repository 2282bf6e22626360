#!/usr/bin/env python3
"""A node is reloaded while some of its processes are stopped. Each of those holds a lock, and was opening and polling a file.

Another process holds a lock on another file, and is idle. All run under the library.
Right: "A reload keeps" locks, so that bystander can still write afterwards.
`bare` runs the stopped processes on the bare mount. In the control they hold their locks, but are idle when they are stopped.
"""

import os
import subprocess
import sys
import time

import rig

BUSY = """
import fcntl, os, select, sys, time
fcntl.flock(os.open(sys.argv[1], os.O_RDWR | os.O_CREAT, 0o644), fcntl.LOCK_EX)
print(flush=True)
time.sleep(int(sys.argv[2]))
while True:
    fd = os.open(sys.argv[1], os.O_RDONLY)
    select.select([fd], [], [], 0)
    os.close(fd)
"""


def case():
    cluster = rig.Dev("--clock-runs-through-pauses=true")
    cluster.allow_reloads(2)
    cluster.volume("v")
    here, bystander = cluster.mount(2) + "/v", rig.Process(rig.LIBRARY)
    bystander.must(f"[fd := os.open('{here}/mailbox', os.O_RDWR | os.O_CREAT, 0o644), fcntl.lockf(fd, fcntl.LOCK_EX)]")
    for number in range(80):  # One is enough, if it stops at the right point.
        busy = subprocess.Popen(
            [sys.executable, "-S", "-c", BUSY, f"{here}/f{number}", "999" if rig.CONTROL else "0"],
            stdout=subprocess.PIPE,
            env=os.environ | ({} if rig.VARIANT == "bare" else rig.LIBRARY),
        )
        busy.stdout.readline()
        time.sleep(0.05)
        busy.send_signal(19)
    time.sleep(1)
    cluster.begin_reload(2)
    time.sleep(4)
    answer = bystander.ask("[os.write(fd, b'mail'), os.fsync(fd)]")
    return not rig.failed(answer), f"the bystander's write gave {answer if rig.failed(answer) else 'success'}"


rig.main(case)
