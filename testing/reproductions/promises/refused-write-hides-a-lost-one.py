#!/usr/bin/python3 -B
"""A write that is refused for a quota ends the report of a lost leased write, although it has changed nothing.

With `control` as a third argument, that write is left out."""
import os
import subprocess
import sys
import time

from rig import EMBERFS, connect_library, emberfs, exit_status, fork
from small import Small, check

# Its descriptor is lazy, since no node gets a write lease on a file that another's kernel has open.
HOLDER = """
import errno, os, sys

def outcome(call, *args):
    try:
        call(*args)
    except OSError as error:
        return errno.errorcode[error.errno]
    return "ok"

box = os.open(sys.argv[1], os.O_RDWR)
while True:
    print(eval(input()), flush=True)
"""


def case():
    cluster = Small("--nodes 5 --engine-threads 1")
    volume = lambda node: cluster.mount(node) + "/v"
    said = emberfs("volume", "create", volume(2), "--primary", 5, "--replicas", "2,3")
    assert not said.returncode, said.stderr
    with open(volume(2) + "/box", "w") as file:
        os.fsync(file.fileno())
    command = [EMBERFS, "exec", sys.executable, "-c", HOLDER, volume(1) + "/box"]
    holder = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    ask = lambda call: print(call, file=holder.stdin, flush=True) or holder.stdout.readline().strip()
    assert ask("box")

    def lose_a_write():
        connect_library(volume(4))
        file = os.open(volume(4) + "/box", os.O_WRONLY | os.O_APPEND)
        for _ in range(60):
            time.sleep(0.04), os.write(file, b"x")
        cluster.fault("cut 4"), time.sleep(0.1), os.write(file, b"LOST"), cluster.fault("kill 4")

    def deliver():
        file = os.open(volume(1) + "/box", os.O_WRONLY | os.O_APPEND)
        os.write(file, b"mail"), os.fsync(file)

    assert exit_status(fork(lose_a_write), 30) == 0, "node 4 has had no write lease"
    time.sleep(5)
    assert exit_status(fork(deliver), 10) == 0
    assert not emberfs("volume", "set", volume(2), "--quota-bytes", 100).returncode
    if "control" not in sys.argv[3:]:
        assert ask("outcome(os.pwrite, box, bytes(8192), 64)") == "EDQUOT"
    answer = ask("outcome(os.fsync, box)")
    assert ask("os.pread(box, 999, 0).decode()") == "x" * 60 + "mail"
    return answer == "ok" and "the fsync has succeeded over a lost write, for a process that has changed nothing"


check(case)
