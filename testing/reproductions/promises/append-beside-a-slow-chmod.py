#!/usr/bin/python3 -B
"""append-beside-a-slow-chmod.py BINARIES NEW_SCRATCH_DIRECTORY

On the bare mount, a process that gets little processor time calls `chmod` in a loop. Another machine appends a record and
fsyncs it. An `RWF_APPEND` on the first machine must then not overwrite that record."""
import os
import signal
import subprocess
import time

from rig import fork
from small import Small, check


def change_mode(path, core):
    os.sched_setaffinity(0, core), os.nice(19)
    while True:
        os.chmod(path, 0o644)


def case():
    cluster, core, lost = Small(), {max(os.sched_getaffinity(0))}, 0
    subprocess.Popen(["sh", "-c", "while :; do :; done"], preexec_fn=lambda: os.sched_setaffinity(0, core))
    for round in range(30):
        here, there = (f"{cluster.mount(node)}/{round}" for node in (2, 3))
        theirs = os.open(there, os.O_WRONLY | os.O_APPEND | os.O_CREAT)
        bystander = fork(change_mode, here, core)
        time.sleep(0.05)
        os.write(theirs, b"first\n"), os.fsync(theirs), os.close(theirs)
        ours = os.open(here, os.O_WRONLY)
        os.pwritev(ours, [b"later\n"], -1, os.RWF_APPEND), os.fsync(ours), os.close(ours)
        os.kill(bystander, signal.SIGKILL), os.waitpid(bystander, 0)
        lost += open(there).read() != "first\nlater\n"
    return lost and f"{lost} of 30 fsynced records were overwritten"


check(case)
