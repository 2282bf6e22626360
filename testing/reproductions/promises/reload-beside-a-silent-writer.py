#!/usr/bin/python3 -B
"""reload-beside-a-silent-writer.py BINARIES NEW_SCRATCH_DIRECTORY [no-reload | no-pause]

A node with no copy of the volume is writing a file when it falls silent. The primary is reloaded 0.1 s later, and all three copies are sound.
A replica's node then reads that file, and keeps writing another. Neither call may fail. The third argument leaves out one of the two events."""
import os
import signal
import sys
import time

from rig import connect_library, emberfs, eventually, exit_status, fork
from small import Small, check


def keep_writing(path, until, is_synced):
    is_synced or connect_library(os.path.dirname(path))
    file, longest = os.open(path, os.O_WRONLY | os.O_CREAT), 0
    while (began := time.monotonic()) < until:
        os.pwrite(file, b"mail", 0), is_synced and os.fsync(file)
        longest = max(longest, time.monotonic() - began)
        time.sleep(0.005)
    is_synced and print(f"the longest call on the other file took {longest:.1f} s", flush=True)


def read(path):
    began = time.monotonic()
    try:
        os.read(os.open(path, os.O_RDONLY), 4)
    finally:
        print(f"the read took {time.monotonic() - began:.1f} s", flush=True)


def case():
    cluster = Small("--nodes 4")
    cluster.allow_reloads(1)
    assert not emberfs("volume", "create", "--primary", 1, "--replicas", "2,3", cluster.mount(1) + "/v").returncode
    assert eventually(lambda: not emberfs("status", "--cluster", cluster.mount(1)).returncode, 30)
    primary, silent, until = cluster.pids(1)["daemon"], cluster.pids(4)["daemon"], time.monotonic() + 10
    fork(keep_writing, cluster.mount(4) + "/v/leased", until, False)
    writer = fork(keep_writing, cluster.mount(2) + "/v/other", until, True)
    time.sleep(2)
    "no-pause" in sys.argv or os.kill(silent, signal.SIGSTOP)
    time.sleep(0.1)
    "no-reload" in sys.argv or os.kill(primary, signal.SIGTERM)
    ends = exit_status(fork(read, cluster.mount(2) + "/v/leased"), 30), exit_status(writer, 30)
    os.kill(silent, signal.SIGCONT)
    return any(ends) and f"the reader and the writer ended with the errors {ends}"


check(case)
