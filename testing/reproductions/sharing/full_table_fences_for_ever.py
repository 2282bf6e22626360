#!/usr/bin/env python3
"""Once the recovery table has been full, every later reload fences all older processes again.

Some processes hold locks, and their daemon crashes. Twenty have all the files open that the node allows, and write to each.
Another then gets its `EIO`. The node is reloaded, and they all exit. It is reloaded three more times, and then restarted.
After each of those a bystander, which never had a lock or an open file, makes a directory, and `sync -f` is run.
Right: neither fails after a reload that follows the end of the overflow, which lasts into the second daemon. In the control only one write is tried.
"""

import os
import signal

import rig

HOG = """
files = []
def open_all(path):
    for _ in range(16000): files.append(os.open(path, os.O_RDWR))
def write_all(count):
    for file in files[:count]:
        try: os.write(file, b'x')
        except OSError: pass
"""


def case():
    cluster = rig.Dev()
    cluster.allow_reloads(1)
    cluster.volume("v")
    here = cluster.mount(1) + "/v"
    bystander, other, *hogs = (rig.Process() for _ in range(22))
    for process in other, *hogs:
        process.must(f"fcntl.lockf(file := os.open('{here}/file', os.O_RDWR | os.O_CREAT), fcntl.LOCK_SH)")
    answers = [hog.ask(f"exec({HOG!r}, globals()), open_all('{here}/file')", 60) for hog in hogs]
    rig.need("ENFILE" in answers, f"the table has not filled: {answers}")
    os.kill(cluster.pids(1)["daemon"], signal.SIGKILL)
    rig.until("the volume", lambda: rig.run(f"mkdir -p {here}/back")[0] == 0)
    for hog in hogs:
        hog.ask(f"write_all({1 if rig.CONTROL else None})", 60)
    rig.need(other.ask("os.write(file, b'x')") == "EIO", "no lock was lost")
    made, synced = [], []
    for turn in range(5):
        cluster.reload(1) if turn < 4 else cluster.allow_reloads(1)
        for process in other, *hogs:
            process.child.kill(), process.child.wait()
        rig.until("the volume", lambda: rig.serves(here))
        made.append(bystander.ask(f"os.mkdir('{here}/{turn}')"))
        if turn < 2:  # A refused lookup does not count as the report of a fence.
            rig.until("the report", lambda turn=turn: bystander.ask(f"os.mkdir('{here}/told{turn}')") is None)
        synced.append(rig.run(f"sync -f {here}", env=rig.LIBRARY)[0])
    is_right = (rig.CONTROL or made[0] == "EIO") and not any(made[2:] + synced[1:])
    return is_right, f"the bystander's mkdir gave {made}, and `sync -f` exited with {synced}"


rig.main(case)
