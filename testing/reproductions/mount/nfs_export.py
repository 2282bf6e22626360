#!/usr/bin/env python3
"""NFS-Ganesha exports node 2's mount with the manual's settings, and libnfs keeps files and a directory open through it.

Right: after the node and Ganesha have restarted, the client's old handles read and write the same files, and a removed
file's gives ESTALE.
"""

import ctypes
import errno
import os
import signal
from ctypes import byref, c_uint64, c_void_p
from pathlib import Path

import ganesha
from rig import Dev, main, must, need, spawn, until

FILES = ["top", "volume/home/new/mail", "volume/home/new/removed"]


def case() -> tuple[bool, str]:
    cluster, nfs = Dev(), ctypes.CDLL("libnfs.so.13")
    one, two = cluster.mount(1), cluster.mount(2)
    cluster.volume("volume")
    os.makedirs(f"{one}/volume/home/new")
    ganesha.prepare(two)
    server = ganesha.start(two)
    nfs.nfs_init_context.restype = c_void_p
    client = c_void_p(nfs.nfs_init_context())
    nfs.nfs_set_autoreconnect(client, -1)
    need(nfs.nfs_mount(client, b"127.0.0.1", two.encode()) == 0, "no mount")
    files = {name: c_void_p() for name in FILES}
    for name, file in files.items():
        need(nfs.nfs_creat(client, f"/{name}".encode(), 0o644, byref(file)) == 0, f"cannot create {name}")
        need(nfs.nfs_pwrite(client, file, c_uint64(0), c_uint64(len(name)), name.encode()) == len(name), "no write")
        need(nfs.nfs_fsync(client, file) == 0, "no commit")

    server.kill(), server.wait()
    device = os.stat(two).st_dev
    must(f"cd {one}/volume && mv home moved && rm moved/new/removed && echo other >moved/new/removed")
    # A mount gets the lowest free device number, so after a reboot it can have another.
    os.kill(cluster.pids(2)["supervisor"], signal.SIGTERM)
    until("node 2 to stop", lambda: not cluster.pids(2))
    must(f"umount -l {two}; for n in $(seq 20); do mkdir taken$n && mount -t tmpfs taken taken$n; done")
    spawn(f"emberfs node --config {cluster.config(2)}", "node2")
    until("node 2", lambda: cluster.is_healthy(2))
    need(os.stat(two).st_dev != device, "the mount has its old device number")
    ganesha.start(two)

    def read(file: c_void_p) -> str:
        buffer = ctypes.create_string_buffer(100)
        # libnfs gives EFAULT for every read that fails.
        count = nfs.nfs_fstat64(client, file, ctypes.create_string_buffer(256)) or nfs.nfs_pread(client, file, c_uint64(0), c_uint64(100), buffer)
        return buffer.value.decode() if count >= 0 else errno.errorcode[-count]

    found = [read(file) for file in files.values()]
    mail = files[FILES[1]]
    found += [nfs.nfs_pwrite(client, mail, c_uint64(0), c_uint64(6), b"VOLUME"), nfs.nfs_fsync(client, mail)]
    found.append(Path(one, "volume/moved/new/mail").read_text())
    return found == [*FILES[:2], "ESTALE", 6, 0, "VOLUME/home/new/mail"], f"after the restart: {found}"


main(case, ganesha.TOOLS)
