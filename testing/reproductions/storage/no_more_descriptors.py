#!/usr/bin/env python3
"""A process on node 1 holds a `flock`. That node's daemon can then open no further file, while another node writes 40 MB.

Right: the daemon lives on, the holder keeps its lock, and the node catches up. The control has no shortage.
"""

import os
import resource
import time

import rig


def case() -> tuple[bool, str]:
    cluster = rig.Dev()
    cluster.allow_reloads(1)
    cluster.volume("locks", "mail", primary=2, replicas="1,3")
    near, far, daemon = cluster.mount(1), cluster.mount(2), cluster.pids(1)["daemon"]
    holder = rig.Process()
    holder.must(f"fcntl.flock(held := os.open('{near}/locks/lock', os.O_RDWR | os.O_CREAT), fcntl.LOCK_EX)")
    time.sleep(2)
    limits = resource.prlimit(daemon, resource.RLIMIT_NOFILE)
    if not rig.CONTROL:
        resource.prlimit(daemon, resource.RLIMIT_NOFILE, (3, limits[1]))
    rig.must(f"dd if=/dev/urandom of={far}/mail/file bs=1M count=40 conv=fsync")
    time.sleep(3)
    if os.path.exists(f"/proc/{daemon}"):
        resource.prlimit(daemon, resource.RLIMIT_NOFILE, limits)
    rig.until("a healthy cluster", lambda: cluster.is_healthy(1, "--cluster"))
    lives, written = cluster.pids(1)["daemon"] == daemon, holder.ask("os.write(held, b'x')")
    return lives and written == 1, f"the daemon {'lives' if lives else 'has ended'}, and the holder's write gives {written}"


rig.main(case)
