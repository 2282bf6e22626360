#!/usr/bin/python3 -B
"""fork-waits-for-another-volume.py BINARIES NEW_SCRATCH_DIRECTORY [absolute]

A process under the library opens a file of a sound volume by a relative path, and enters another volume, whose primary is then
frozen. Its `fork` must not wait for that volume. With `absolute` the trigger is left out."""
import subprocess
import sys
import time

from rig import EMBERFS, emberfs
from small import Small, check

PROGRAM = """
import os, sys, time
os.chdir(sys.argv[1] + "/v")
log = os.open(sys.argv[2] + "log", os.O_WRONLY | os.O_CREAT)
os.chdir(sys.argv[1] + "/w")
print(flush=True); input()
began = time.monotonic()
os.fork() or os._exit(0)
print(time.monotonic() - began)
"""


def case():
    cluster = Small("--nodes 5")
    top = cluster.mount(1)
    for name, primary, replicas in ("v", 1, "2,3"), ("w", 4, "5,3"):
        assert not emberfs("volume", "create", "--primary", primary, "--replicas", replicas, f"{top}/{name}").returncode
    time.sleep(2)
    prefix = top + "/v/" if sys.argv[3:] else ""
    program = subprocess.Popen([EMBERFS, "exec", "--", sys.executable, "-c", PROGRAM, top, prefix], stdin=-1, stdout=-1, bufsize=0)
    program.stdout.readline(), cluster.fault("pause 4"), program.stdin.write(b"\n")
    took = float(program.stdout.readline())
    print(f"the fork took {took:.2f} s")
    return took > 1.5 and "a fork waited for a volume in which the process has no open file"


check(case)
