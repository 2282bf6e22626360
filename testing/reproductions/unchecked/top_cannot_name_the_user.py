#!/usr/bin/env python3
"""With 10,000 users, `emberfs top` must still find the paths of the busy files. A walk of the volume took too long.

Usage: SCRIPT BINARIES WORK [--control]
Right: the busiest files, of five users, are shown by their paths. Control: the volume has 20 users.
"""
import subprocess
import sys
import time

from rig import CONTROL, EMBERFS, emberfs
from small import Small, check

PROGRAM = """
import os, sys
top, users = sys.argv[1], int(sys.argv[2])
for user in range(users):
    for name in "", "/cur", "/new", "/tmp":
        os.mkdir(f"{top}/user{user}{name}")
files = [os.open(f"{top}/user{users * k // 5}/dovecot.index.log", os.O_WRONLY | os.O_CREAT) for k in range(5)]
print(flush=True)
while True:
    for fd in files:
        os.pwrite(fd, b"x" * 100, 0), os.fsync(fd)
"""


def case():
    cluster = Small()
    top = cluster.mount(1) + "/mail"
    assert not emberfs("volume", "create", "--primary", 1, top).returncode
    users = "20" if CONTROL else "10000"
    load = subprocess.Popen([EMBERFS, "exec", "--", sys.executable, "-c", PROGRAM, top, users], stdout=subprocess.PIPE)
    assert load.stdout.readline()
    time.sleep(2)
    files = emberfs("top", "--once", cluster.mount(1)).stdout.split("FILE\n")[1].splitlines()[:5]
    load.kill()
    print(*files, sep="\n")
    unnamed = sum(" inode " in line for line in files)
    return f"{unnamed} of the 5 busiest files have no path" if unnamed else None


check(case)
