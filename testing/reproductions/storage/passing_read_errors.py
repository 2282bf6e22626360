#!/usr/bin/env python3
"""Disks fail their reads for 15 s, and then work again. No byte on them is harmed. The store's files are not in the page cache.

`one`: node 3's main disk, which is a little over half full. Its journal is elsewhere.
`all`: all three disks, as behind one storage network.

Right: once the disks work, the cluster becomes healthy by itself, and every message can be read.
Control: the disks hang for that time instead.
"""

import glob
import os
import time
from rig import CONTROL, VARIANT, WORK, contents, eventually, main, need, run, save, until
from servers import Ext4, Servers


def forget_pages(top):
    for path in filter(os.path.isfile, glob.glob(f"{top}/**", recursive=True)):
        with open(path, "rb") as file:
            os.fsync(file.fileno()), os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def case():
    nodes = [1, 2, 3] if VARIANT == "all" else [3]
    c = Servers(3, Ext4, 640, settings='polling = "never"', journal_mb=48)
    if VARIANT != "all":
        c.set(3, f'log_dir = "{WORK}/log3"')
    need(c.start(1, 2, 3), "the cluster has not started")
    c.volume("v")
    files = {f"m1/v/{number}": os.urandom(5000 if VARIANT == "all" else 560_000) for number in range(500)}
    for path, data in files.items():
        save(path, data)
    time.sleep(5)
    until("a healthy cluster", lambda: c.is_healthy(1, "--cluster"))
    print(run("df -h disk3")[1])
    verb = "hang" if CONTROL else "fail"
    for n in nodes:
        run(f"cd {c.data(n)}/store; touch x{{1..64}}; rm x*")  # ext4 can then make a file without reading the disk.
        forget_pages(f"{c.data(n)}/store")
    for n in nodes:
        c.disks[n].tell(f"{verb} 1")
    time.sleep(15)  # The scrub reads every 10 s.
    for n in nodes:
        c.disks[n].tell(f"{verb} 0")
    is_healthy = eventually(lambda: time.sleep(1) or c.is_healthy(1, "--cluster"), 45)
    right = sum(contents(path) == data for path, data in files.items())
    print(
        run("grep -h 'aside\\|has ended' node3.log | cut -c1-300; du -sm disk?/data/store*; emberfs accept-loss m1/v")[
            1
        ],
        c.status(1, "--cluster")[:400],
        sep="\n",
    )
    aside = len(glob.glob("disk?/data/store.damaged-*/segments"))
    return is_healthy and right == len(files), (
        f"after the fault the cluster is {'healthy' if is_healthy else 'not healthy for 45 s'}, {right} of {len(files)} messages can be read, and {aside} whole stores were given up"
    )


main(case, "etcd etcdctl cc losetup mkfs.ext4")
