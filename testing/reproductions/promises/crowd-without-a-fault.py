#!/usr/bin/python3 -B
"""crowd-without-a-fault.py BINARIES NEW_SCRATCH_DIRECTORY

300 processes on one bare mount append to one file and fsync it, while a flush takes 100 ms. No call may take over 5 s.
The kernel holds the file's lock through each fsync, so no two of them share a flush. They arrive one by one, because
a crowd that starts together can stay in step, with all its writes before all its fsyncs."""
import os
import time

from rig import exit_status, fork
from small import Small, check

CROWD, LATE = 300, 200


def append(path, begin, arrival):
    file, longest = os.open(path, os.O_WRONLY | os.O_APPEND), 0
    time.sleep(max(0, arrival - time.monotonic()))
    while time.monotonic() < begin + 15:
        for call in lambda: os.write(file, b"mail\n"), lambda: os.fsync(file):
            began = time.monotonic()
            call()
            longest = max(longest, time.monotonic() - began)
    return LATE if longest > 5 else 0


def case():
    cluster = Small()
    path = cluster.mount(2) + "/log"
    open(path, "w").close()
    for node in 1, 2, 3:
        cluster.fault(f"slow {node} --flush-ms 100")
    begin = time.monotonic() + 2
    ends = [exit_status(pid, 120) for pid in [fork(append, path, begin, begin + n / 100) for n in range(CROWD)]]
    late = ends.count(LATE)
    return any(ends) and f"{late} processes had a call of over 5 s, and {sum(map(bool, ends)) - late} an error"


check(case)
