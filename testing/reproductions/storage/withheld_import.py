#!/usr/bin/env python3
"""A file is rewritten while node 3 is down. The others are refilled, and one block of that file goes bad. Node 3 returns.

outage  Only node 2, the primary, is refilled and damaged, and node 1 dies. Another file should still be read.
status  The same. If that other file gives EIO, `status --cluster` should not say that all mail can be read.
block   Nodes 1 and 2 are both refilled and damaged, and stay up. `status --cluster` should not say so either.

The control damages nothing.
"""

import glob
import os
import shutil
import time

import rig

MESSAGE = b"THE-MESSAGE".ljust(2000, b".")


def store(node):
    return f"{rig.WORK}/dev/node/{node}/data/store"


def places(node):
    return [(it, at) for it in glob.glob(f"{store(node)}/segments/*") if (at := rig.contents(it).find(MESSAGE)) >= 0]


def start(node):
    rig.run(f"emberfs dev start {node} --dir {rig.WORK}/dev", limit=6)


def case():
    cluster = rig.Dev(journal_mb=16)
    top = cluster.mount

    def settle():
        for _ in range(4):
            rig.save(f"{top(1)}/push", bytes(8 << 20))
        os.truncate(f"{top(1)}/push", 0)
        time.sleep(4.5)

    def move(node):
        rig.until("a move", lambda: not rig.run(f"emberfs volume move {top(node)} --to {node}")[0])

    def refill(node):
        # The other node restarts first, so that it has no old records left to send.
        cluster.fault(f"kill {3 - node}"), start(3 - node), move(3 - node)
        cluster.fault(f"kill {node}"), shutil.rmtree(f"{store(node)}/index"), start(node)
        rig.until("the refill", lambda: rig.serves(top(node)) and places(node))

    rig.save(f"{top(1)}/file", os.urandom(100_000)), rig.save(f"{top(1)}/other", b"other"), settle()
    cluster.fault("kill 3")
    with open(f"{top(1)}/file", "r+b", 0) as file:
        file.write(MESSAGE + os.urandom(98_000)), os.fsync(file.fileno())
    settle()
    damaged = (2, 1) if rig.VARIANT == "block" else (2,)
    for node in damaged:
        refill(node)
    if rig.VARIANT != "block":
        move(2), cluster.fault("kill 1")
    for node in () if rig.CONTROL else damaged:
        for path, at in places(node):
            with open(path, "r+b") as file:
                file.seek(at + 100), file.write(b"!")
    start(3)

    name = "file" if rig.VARIANT == "block" else "other"
    said = []

    def is_right():
        is_read = rig.run(f"cat {top(2)}/{name} >/dev/null")[0] == 0
        code, text = rig.run(f"emberfs status --cluster {top(2)}")
        said[:] = [f"{text}\n`{name}` {'is read' if is_read else 'gives EIO'}, and status exits with {code}"]
        return is_read or (rig.VARIANT != "outage" and code == 2)

    time.sleep(5)
    return rig.eventually(is_right, 30), said[0]


rig.main(case)
