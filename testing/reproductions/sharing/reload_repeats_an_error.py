#!/usr/bin/env python3
"""A process loses a lock as its daemon is killed, and closes the file. It makes one directory then, and one after each of three reloads.

Right: the first call fails, and the second may. The others succeed, since a process that has had its errors may carry on.
The control has no reloads.
"""

import signal

from rig import CONTROL, Dev, Process, main, need, serves, until


def case():
    cluster = Dev()
    cluster.allow_reloads(3)
    cluster.volume("v")
    holder, top, made = Process(), f"{cluster.mount(3)}/v", []
    holder.must(f"fcntl.lockf(file := os.open('{top}/file', os.O_RDWR | os.O_CREAT), fcntl.LOCK_EX)")
    cluster.reload(3, signal.SIGKILL)
    holder.ask("os.close(file)")
    for turn in range(4):
        if turn and not CONTROL:
            cluster.reload(3)
        until("node 3", lambda: serves(top))
        made.append(holder.ask(f"os.mkdir('{top}/{turn}')"))
    need(made[0] == "EIO", "the holder is not fenced")
    return not any(made[2:]), f"mkdir gave {made}"


main(case)
