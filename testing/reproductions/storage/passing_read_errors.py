#!/usr/bin/env python3
"""Disks fail their reads for 15 s, and then work again. No byte on them is harmed. The store's files are not in the page cache.

`one`: node 3's main disk, which is a little over half full. Its journal is elsewhere.
`all`: all three disks, as behind one storage network.
`rows`: the same, as the nodes start and rebuild their indexes. Of those, only the middle of each table and its spare copy are not cached.
`start`: as `one`, but node 3 is stopped, and starts during the fault. Its mount must serve meanwhile.

Right: once the disks work, the cluster becomes healthy by itself, every message can be read, and nothing has been given up.
Control: the disks hang for that time instead.
"""

import contextlib
import glob
import os
import time
from rig import CONTROL, VARIANT, WORK, contents, eventually, main, need, run, save, until
from servers import Ext4, Servers


def forget_pages(top):
    for path in filter(os.path.isfile, glob.glob(f"{top}/**", recursive=True)):
        # A compaction may have deleted the file meanwhile.
        with contextlib.suppress(FileNotFoundError), open(path, "rb", buffering=0) as file:
            fd = file.fileno()
            os.fsync(fd), os.posix_fadvise(fd, 0, 0, os.POSIX_FADV_DONTNEED)
            if VARIANT == "rows" and "/index/" in path and "/spare/0" not in path:
                # Without readahead, the kernel caches single pages, and so can drop a part.
                os.posix_fadvise(fd, 0, 0, os.POSIX_FADV_RANDOM)
                while file.read(4096):
                    pass
                if path.endswith(".sst"):
                    os.posix_fadvise(fd, file.tell() // 3, file.tell() // 3, os.POSIX_FADV_DONTNEED)


def case():
    nodes = [1, 2, 3] if VARIANT in ("all", "rows") else [3]
    c = Servers(3, Ext4, 640, settings='polling = "never"', journal_mb=48)
    if VARIANT != "all":
        for n in nodes:
            c.set(n, f'log_dir = "{WORK}/log{n}"')
    need(c.start(1, 2, 3), "the cluster has not started")
    c.volume("v")
    files = {f"m1/v/{number}": os.urandom(560_000 if VARIANT == "one" else 5000) for number in range(500)}
    for path, data in files.items():
        save(path, data)
    time.sleep(5)
    until("a healthy cluster", lambda: c.is_healthy(1, "--cluster"))
    print(run("df -h disk3")[1])
    stopped = nodes if VARIANT in ("rows", "start") else []
    for n in stopped:
        c.stop(n)
        if VARIANT == "rows":
            save(f"{c.data(n)}/store/rebuild-index", b"")
    verb = "hang" if CONTROL else "fail"
    for n in nodes:
        run(f"cd {c.data(n)}/store; touch x{{1..64}}; rm x*")  # ext4 can then make a file without reading the disk.
        forget_pages(f"{c.data(n)}/store")
    for n in nodes:
        c.disks[n].tell(f"{verb} 1")
    for n in stopped:
        c.boot(n)
    time.sleep(15)  # The scrub reads every 10 s.
    if VARIANT == "start" and not CONTROL and not eventually(lambda: contents("m3/v/0") == files["m1/v/0"], 30):
        return False, f"node 3's mount does not serve: {c.complaints(3, 3)}"
    for n in nodes:
        c.disks[n].tell(f"{verb} 0")
    is_healthy = eventually(lambda: time.sleep(1) or c.is_healthy(1, "--cluster"), 45)
    right = sum(contents(path) == data for path, data in files.items())
    print(
        run(
            "grep -h -B1 'aside\\|has ended' node3.log | cut -c1-300; du -sm disk?/data/store*; emberfs accept-loss m1/v"
        )[1],
        c.status(1, "--cluster")[:400],
        sep="\n",
    )
    aside = len(glob.glob("disk?/data/store.damaged-*"))
    return is_healthy and right == len(files) and not aside, (
        f"after the fault the cluster is {'healthy' if is_healthy else 'not healthy for 45 s'}, {right} of {len(files)} messages can be read, and {aside} stores or indexes were given up"
    )


main(case, "etcd etcdctl cc losetup mkfs.ext4")
