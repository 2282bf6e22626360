#!/usr/bin/env python3
"""A `fail_stop` program reads a file on the bare mount while its node's daemon is frozen. The invalidator is killed
while the kernel opens that file for it, and then the daemon.
Right: the program is killed, and sees no error. Control: the supervisor is killed instead of the invalidator."""

import os
import signal
import sys
import time

import rig
from fleet import send


def case():
    rig.must(f"cp {os.path.realpath(sys.executable)} worker")
    os.environ["PYTHONHOME"], sys.executable = sys.base_prefix, f"{rig.WORK}/worker"
    cluster = rig.Dev(f"--fail-stop {sys.executable}")
    cluster.volume("v")
    path, pids, job = cluster.mount(2) + "/v/file", cluster.pids(2), rig.Process()
    rig.save(path, b"mail")
    fd = job.must(f"os.open('{path}', os.O_RDONLY)")
    cluster.fault("pause 2")
    job.begin(f"os.pread({fd}, 4, 0)")
    time.sleep(0.3)
    send([pids["supervisor" if rig.CONTROL else "invalidator"]], signal.SIGKILL)
    time.sleep(0.1)
    send([pids["daemon"]], signal.SIGKILL)
    answer = job.answer()
    return answer == "killed", f"the read gave {answer}"


rig.main(case)
