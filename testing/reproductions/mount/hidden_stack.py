#!/usr/bin/env python3
"""The kernel's stack of a process cannot be read, as on a kernel without `CONFIG_STACKTRACE`.

Right: a write by that process is refused, since io_uring may have made it, and `doctor` says that no node can run so.
In the control nothing is hidden, and neither is refused for that.
"""

import os
import signal

import rig


def case():
    rig.need(rig.contents("/proc/sys/kernel/io_uring_disabled") in (b"0\n", b"1\n"), "io_uring is disabled")
    cluster = rig.Dev()
    rig.must("mkdir nodev && mount -t tmpfs -o nodev nodev nodev && mknod nodev/null c 1 3")
    hide = ":" if rig.CONTROL else "mount --bind nodev/null"
    job = rig.Process()
    job.must(f"(fd := os.open('{cluster.mount(1)}/f', os.O_RDWR | os.O_CREAT))")
    rig.must(f"{hide} /proc/{job.child.pid}/stack")
    written = job.ask("os.write(fd, b'mail')")
    os.kill(cluster.pids(3)["supervisor"], signal.SIGTERM)
    rig.until("the node to stop", lambda: not cluster.pids(3))
    _, said = rig.run(f"{hide} /proc/$$/stack && exec emberfs doctor --config {cluster.config(3)}")
    found = [written == "ENOTSUP", "io_uring_disabled" in said]
    return found == [not rig.CONTROL] * 2, f"the write gave {written}, and the node was refused: {found[1]}"


rig.main(case)
