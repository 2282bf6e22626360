#!/usr/bin/env python3
"""A write on the bare mount must be committed when it returns, whatever program its process ran before.

A shell under the library tests a path on the mount, and then becomes a program without the library, as a static program is.
That opens a file. Its node, the primary, is cut off. It writes, and calls `syncfs`. The server is then lost.
With VARIANT `syscall` the program keeps the library, and calls `syscall(SYS_syncfs)`.
With `unguarded` a program under the library writes through an inherited descriptor, and then becomes `sync -f` without the library.
Right: the write or the `syncfs` fails, or the write survives. In the control the shell has no library, or `syncfs()` is called, or the program has none.
"""

import os
import sys
import time
from pathlib import Path

import rig

SYS_SYNCFS = {"x86_64": 306, "aarch64": 267}[os.uname().machine]


def write_before_exec(cluster, path):
    rig.save(path, b"old")
    Path("wrapper").write_text(f'#!/bin/sh\nexec 9>>{path}\nLD_PRELOAD=$LATER exec {sys.executable} "$@"\n')
    os.chmod("wrapper", 0o755)
    sys.executable = f"{rig.WORK}/wrapper"
    job = rig.Process({} if rig.CONTROL else {"LATER": rig.LIBRARY["LD_PRELOAD"]})
    job.must(f"os.stat('{path}').st_size")
    cluster.fault("cut 1")
    written = job.ask("os.write(9, b'new')")
    sync = "print(__import__('ctypes').CDLL(None).syncfs(9), flush=True), input()"
    return written, job.ask(f"os.execve(sys.executable, [sys.executable, '-c', {sync!r}], {{}})"), job


def write_after_exec(cluster, path):
    keeps_library = rig.VARIANT == "syscall"
    if not keeps_library:
        Path("wrapper").write_text(f'#!/bin/sh\ntest -e {path}\nunset LD_PRELOAD\nexec {sys.executable} "$@"\n')
        os.chmod("wrapper", 0o755)
        sys.executable = f"{rig.WORK}/wrapper"
    job = rig.Process(rig.LIBRARY if keeps_library or not rig.CONTROL else {})
    job.must(f"[fd := os.open('{path}', os.O_RDWR | os.O_CREAT), os.write(fd, b'old'), os.fsync(fd)]")
    job.must("bool(libc := __import__('ctypes').CDLL(None))")
    rig.need(job.must("'emberfs_preload' in open('/proc/self/maps').read()") == keeps_library, "the wrong library")
    cluster.fault("cut 1")
    written = job.ask("os.write(fd, b'new')")
    synced = job.ask(f"libc.syscall({SYS_SYNCFS}, fd)" if keeps_library and not rig.CONTROL else "libc.syncfs(fd)")
    return written, synced, job


def case():
    cluster = rig.Dev()
    cluster.volume("v")
    time.sleep(4)  # A new volume's writes wait for their commit at first.
    write = write_before_exec if rig.VARIANT == "unguarded" else write_after_exec
    written, synced, _running = write(cluster, f"{cluster.mount(1)}/v/f")
    cluster.fault("kill 1")
    rig.until("a takeover", lambda: rig.serves(f"{cluster.mount(2)}/v"))
    found = rig.contents(f"{cluster.mount(2)}/v/f")
    is_right = rig.failed(written) or synced != 0 or found == b"oldnew"
    return is_right, f"write gave {written}, syncfs gave {synced}, and the file has {found}"


rig.main(case)
