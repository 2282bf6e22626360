#!/usr/bin/env python3
"""Two processes under the library wait for a lock, one after the other. A child of the first exits meanwhile.

The first has no handler for SIGCHLD, so that signal is ignored.
Right: "Waiters are served in order of arrival", so the first gets the lock.
`bare` runs on the bare mount. In the control no child exits.
"""

import time

import rig


def case():
    cluster = rig.Dev("--clock-runs-through-pauses=true")
    cluster.volume("v")
    overtaken = 0
    for turn, lock in enumerate(["flock", "lockf"] * 2):
        holder, first, second = everybody = [
            rig.Process({} if rig.VARIANT == "bare" else rig.LIBRARY) for _ in range(3)
        ]
        rig.CONTROL or first.must("os.fork() or [__import__('time').sleep(2), os._exit(0)]")
        for node, process in enumerate(everybody, 1):
            process.must(f"(fd := os.open('{cluster.mount(node)}/v/f{turn}', os.O_RDWR | os.O_CREAT, 0o644))")
            process.begin(f"fcntl.{lock}(fd, fcntl.LOCK_EX)")
            time.sleep(0.3)
        rig.need(holder.answer() is None, "the holder has no lock")
        time.sleep(2)
        holder.must("os.close(fd)")
        overtaken += first.answer(2) == "waiting" and second.answer(2) is None
    return not overtaken, f"the later waiter got the lock first in {overtaken} of 4 turns"


rig.main(case)
