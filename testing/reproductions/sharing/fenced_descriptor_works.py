#!/usr/bin/env python3
"""A fenced descriptor still changes its file's mode, times and extended attributes.

A process holds a lock, and its daemon is killed. Its write gives `EIO`. It then makes other calls on that descriptor.
Right: "Every descriptor that it had open on the volume fails with `EIO`, for good."
Control: the calls are `pwrite`, `ftruncate` and `fsync`.
"""

import signal

from rig import CONTROL, Dev, Process, failed, main, need, serves, until

CALLS = ["fchmod(file, 0o600)", "fchown(file, 1, 1)", "utime(file, (1, 1))", "setxattr(file, 'user.a', b'1')"]
OTHERS = ["pwrite(file, b'x', 0)", "ftruncate(file, 1)", "fsync(file)"]


def case():
    cluster = Dev()
    cluster.allow_reloads(3)
    cluster.volume("v")
    holder = Process()
    holder.must(
        f"(file := os.open('{cluster.mount(3)}/v/file', os.O_RDWR | os.O_CREAT), fcntl.lockf(file, fcntl.LOCK_EX))"
    )
    cluster.reload(3, signal.SIGKILL)
    until("node 3", lambda: serves(f"{cluster.mount(3)}/v"))
    need(holder.ask("os.write(file, b'x')") == "EIO", "the holder is not fenced")
    made = [it.split("(")[0] for it in (OTHERS if CONTROL else CALLS) if not failed(holder.ask(f"os.{it}"))]
    path = f"'{cluster.mount(3)}/v/file'"
    sound = [holder.ask(f"os.chmod({it}, 0o640)") for it in (path, f"os.open({path}, os.O_RDWR)", "file")]
    return not made and (CONTROL or sound == [None, None, "EIO"]), (
        f"on the fenced descriptor these succeeded: {made}; by path, through a new and the old descriptor: {sound}"
    )


main(case)
