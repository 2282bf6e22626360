#!/usr/bin/env python3
"""A node starts with a small recovery table, as release 0.5 makes before `finalize`. A lock's holder still needs that table.

Right: the supervisor keeps the table, and gives it the full size.
"""

import os
import signal

from rig import Dev, Process, main, must, need_hit, spawn, until

SLOT, SMALL_SLOTS = 128, 131_072


def case() -> tuple[bool, str]:
    cluster, holder = Dev(), Process()
    holder.must(f"fcntl.flock(os.open('{cluster.mount(1)}/lock', os.O_CREAT), fcntl.LOCK_EX)")
    path = must(f"findmnt -no SOURCE {cluster.mount(1)}") + "/ledger"
    table = os.open(path, os.O_RDWR)
    full = os.fstat(table).st_size
    os.kill(cluster.pids(1)["supervisor"], signal.SIGTERM)
    until("the node to stop", lambda: not cluster.pids(1))
    os.ftruncate(table, (1 + SMALL_SLOTS) * SLOT)
    spawn(f"emberfs node --config {cluster.config(1)}", "node1")
    until("a healthy node", lambda: cluster.is_healthy(1))
    found = os.stat(path)
    need_hit(found.st_ino == os.fstat(table).st_ino, "the table was not kept")
    return found.st_size == full, f"{found.st_size} bytes of {full}"


main(case, "findmnt")
