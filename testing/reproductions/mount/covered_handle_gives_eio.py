#!/usr/bin/env python3
"""A handle is taken of an empty directory, which `volume create` then makes a volume, as deploy.md does with its own.

Another node opens the handle for 10 s while the cluster is healthy, and lists the directory.
Right: it lists the volume, or the handle gives ESTALE, upon which an NFS client looks the name up again. The control takes the handle afterwards.
"""

import collections
import ctypes
import errno
import os
import time

import rig
from handles import LIBC, handle_of


def list_by_handle(mount: str, handle: bytes) -> int:
    directory = LIBC.open_by_handle_at(os.open(mount, os.O_RDONLY), handle, 0)
    return ctypes.get_errno() if directory < 0 else int(os.listdir(directory) != ["mail"])


def case() -> tuple[bool, str]:
    cluster = rig.Dev()
    os.mkdir(path := cluster.mount(1) + "/v")
    handle = handle_of(path)
    cluster.volume("v")
    rig.save(f"{path}/mail", b"mail")
    if rig.CONTROL:
        handle = handle_of(path)
    results = collections.Counter()
    for _ in range(10):
        time.sleep(1)
        status = rig.exit_status(rig.fork(list_by_handle, cluster.mount(2), handle), 10)
        results[errno.errorcode.get(status, "ok" if status == 0 else "hung")] += 1
    return set(results) <= {"ok", "ESTALE"}, f"the handle gave {dict(results)}"


rig.main(case)
