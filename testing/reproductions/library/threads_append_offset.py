#!/usr/bin/env python3
"""Threads append through one descriptor, and then its offset is looked at.

Right: once all appends have returned and nobody else writes, the offset is the end of the file, as on the bare mount.
With the variant `overwrite`, the program then clears O_APPEND and writes a trailer. Every synced record must survive that.
The control makes the same calls on the bare mount.
"""

import sys

import rig

PROGRAM = r"""
import fcntl, os, sys, threading
wrong = lost = 0
for turn in range(300):
    path = f"{sys.argv[1]}/f{turn}"
    fd = os.open(path, os.O_RDWR | os.O_CREAT | os.O_APPEND)
    start = threading.Barrier(4)
    def append(n):
        start.wait()
        for i in range(5):
            assert os.write(fd, b"record %d %d\n" % (n, i)) == 11
    threads = [threading.Thread(target=append, args=[n]) for n in range(4)]
    [it.start() for it in threads], [it.join() for it in threads]
    os.fsync(fd)
    offset, size = os.lseek(fd, 0, os.SEEK_CUR), os.fstat(fd).st_size
    if offset != size and not wrong:
        print(f"turn {turn}: offset {offset}, size {size}")
    wrong += offset != size
    fcntl.fcntl(fd, fcntl.F_SETFL, 0)
    os.write(fd, b"the end...\n")
    os.fsync(fd)
    os.close(fd)
    lost += open(f"{sys.argv[2]}/f{turn}", "rb").read().count(b"record") != 20
print(wrong, lost)
"""


def case():
    cluster = rig.Dev("--clock-runs-through-pauses=" + ("false" if rig.VARIANT == "guest" else "true"))
    cluster.volume("v")
    open("program.py", "w").write(PROGRAM.replace("os.O_APPEND)", "os.O_APPEND, 0o644)"))
    node = 2 if rig.VARIANT == "remote" else 1
    said = rig.must(
        f"{sys.executable} program.py {cluster.mount(node)}/v {cluster.mount(3)}/v",
        limit=120,
        env={} if rig.CONTROL else rig.LIBRARY,
    )
    print(said)
    wrong, lost = map(int, said.splitlines()[-1].split())
    return not (
        lost if rig.VARIANT == "overwrite" else wrong
    ), f"of 300 files, {wrong} had a wrong offset and {lost} lost a synced record"


rig.main(case)
