#!/usr/bin/env python3
"""Node 2 swaps a directory and its child: `a/b` becomes `b/a`. Node 1 looks at `b` once, and finds `a` gone. Then all is still.

Node 1 opens the handle of `a` for 15 s, from new processes, and again after a reload. There is no fault.
With `taken` node 1 does not look. New processes there take the handle of `b/a` instead, and node 3 opens it.
Right: the handle works. In the control node 1 has not seen the directories before the moves.
"""

import collections
import ctypes
import errno
import os
import time
from pathlib import Path

import rig
from handles import LIBC, handle_of


def save_handle(path: str) -> None:
    Path("handle").write_bytes(handle_of(path))


def open_handle(mount: str, handle: bytes) -> int:
    return 0 if LIBC.open_by_handle_at(os.open(mount, os.O_RDONLY), handle, 0) >= 0 else ctypes.get_errno()


def case() -> tuple[bool, str]:
    cluster = rig.Dev()
    cluster.volume("v")
    cluster.allow_reloads(1)
    near, far = cluster.mount(1) + "/v", cluster.mount(2) + "/v"

    def attempt(node: int) -> str:
        status = rig.exit_status(rig.fork(open_handle, cluster.mount(node), handle), 10)
        return errno.errorcode.get(status, "ok" if status == 0 else "hung")

    os.makedirs(f"{far}/a/b")
    handle = handle_of(f"{far}/a")
    if not rig.CONTROL:
        rig.must(f"stat {near}/a/b")
    rig.must(f"mv {far}/a/b {far}/b && mv {far}/a {far}/b/a")
    results = collections.Counter()
    if rig.VARIANT == "taken":
        for _ in range(10):
            time.sleep(1)
            rig.need(rig.exit_status(rig.fork(save_handle, f"{near}/b/a"), 10) == 0, "no handle")
            handle = Path("handle").read_bytes()
            results[attempt(3)] += 1
        return set(results) == {"ok"}, f"node 1's handles gave {dict(results)} on node 3"
    rig.must(f"test -d {near}/b && ! test -e {near}/a")
    for second in range(15):
        time.sleep(1)
        results[attempt(1)] += 1
        if second == 10:
            cluster.reload(1)
    return set(results) == {"ok"}, f"node 1 gave {dict(results)}, and node 3 {attempt(3)}"


rig.main(case)
