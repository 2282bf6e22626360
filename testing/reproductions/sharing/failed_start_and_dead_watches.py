#!/usr/bin/env python3
"""All of node 3's processes are killed while a watcher has its working directory on the mount. The node's first start fails,
since it cannot use /dev/fuse, and the second succeeds.
Right (semantics.md): the watch gets IN_IGNORED when the node "starts again after all of its processes were killed". The control has no failed start."""

import os
import signal
import time

import rig


def case():
    cluster = rig.Dev()
    cluster.allow_reloads(3), cluster.volume("v")
    watcher, start = rig.Process(), f"emberfs node --config {cluster.config(3)}"
    watcher.must(f"globals().update(libc=__import__('ctypes').CDLL(None)), os.chdir('{cluster.mount(3)}/v')")
    fd = watcher.must("libc.inotify_init1(os.O_NONBLOCK)")
    rig.need(watcher.must(f"libc.inotify_add_watch({fd}, b'.', 0xFC6)") > 0, "no watch")
    time.sleep(2), watcher.ask(f"os.read({fd}, 65536)")
    pids = cluster.pids(3).values()
    [os.kill(pid, how) for how in (signal.SIGSTOP, signal.SIGKILL) for pid in pids]
    rig.until("the node's end", lambda: not cluster.pids(3))
    if not rig.CONTROL:
        rig.need(rig.run(f"unshare -m sh -c 'mount --bind /dev/null /dev/fuse; exec {start}'", limit=8)[0] == 1, "the start did not fail")
    rig.spawn(start, "node3")
    rig.until("a healthy cluster", lambda: cluster.is_healthy(3, "--cluster"))
    rig.save(f"{cluster.mount(1)}/v/mail", b"news")
    is_told = rig.eventually(lambda: not rig.failed(watcher.ask(f"os.read({fd}, 65536)")), 8)
    return is_told, "the watch was told" if is_told else "the watch heard nothing"


rig.main(case)
