#!/usr/bin/env python3
"""A replica returns with one damaged piece of its file system's own metadata. Both other copies are sound.

ext4, xfs: the inode of one table of the index, so that opening it gives EUCLEAN.
ballast:   the inode of `store/ballast`, which holds no data.
directory: one bad sector, in the directory `store/segments`.
store:     the same in `store`.
index:     the same in `store/index`.

Right: the node serves its mount and catches up by itself, as it does if the same files are garbage or are gone.
Control: the file or directory is deleted instead.
"""

import os
from pathlib import Path

from faults import Xfs
from rig import CONTROL, VARIANT, eventually, main, must, need, save, serves
from servers import Ext4, Servers, Tmpfs


def make_disk(path, mb):
    kind = Xfs if VARIANT == "xfs" else Ext4
    return (kind if path.endswith("3") else Tmpfs)(path, mb)


def case():
    c = Servers(3, disk=make_disk, mb=400, settings='polling = "never"')
    need(c.start(1, 2, 3), "no cluster")
    c.volume("v")
    for n in range(50):
        save(f"m1/v/{n}", os.urandom(20000))
    c.stop(3)
    need(c.start(3), "no plain restart")
    c.stop(3)
    disk, store = c.disks[3], Path(c.data(3), "store")
    others = {"ballast": store / "ballast", "directory": store / "segments", "store": store, "index": store / "index"}
    path = others.get(VARIANT) or min(store.glob("index/*.sst"))
    inode = path.stat().st_ino
    if CONTROL:
        must(f"rm -r {path}")
    else:
        disk.detach()
        if VARIANT == "xfs":
            must(f"xfs_db -x -c 'inode {inode}' -c 'write -c core.gen 1234' {disk.device}")
        elif VARIANT in ("directory", "store", "index"):
            disk.tell("bad " + must(f"debugfs -R 'bmap <{inode}> 0' {disk.device}").split()[-1])
        else:
            must(f"debugfs -w -R 'set_inode_field <{inode}> block[0] 0' {disk.device}")
        disk.attach()
    c.boot(3)
    eventually(lambda: c.processes[3].poll() is not None or c.is_healthy(3), 12 if VARIANT in ("store", "index") else 30)
    is_healthy, has_mount = c.is_healthy(3), serves("m3/v")
    print(c.complaints(3, 3))
    return is_healthy and has_mount, f"healthy: {is_healthy}; mount works: {has_mount}; exit: {c.processes[3].poll()}"


main(case, "etcd etcdctl cc losetup " + ("mkfs.xfs xfs_db" if VARIANT == "xfs" else "mkfs.ext4 debugfs"))
