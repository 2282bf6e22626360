#!/usr/bin/env python3
"""Three disks fail their reads for a while, as in NC1a, and then work again. No byte on them is harmed.
The journals are on those disks, as by default, and are not in the page cache.

`once`: the nodes were killed, and start during the fault. Right: the cluster heals by itself once the disks work.
`twice`: during the fault they are then reloaded, as `status` asks for a restart. Once the disks work they are reloaded again.
`reloads`: as `twice`, but nothing is killed: the first start is a reload too.
Right (R18, and the runbook): every confirmed message can then be read.
Control: in `once` the disks work. In the others the second start during the fault is left out.
"""

import contextlib
import os
import signal
import time

from rig import CONTROL, VARIANT, eventually, main, need, run, save
from servers import Ext4, Servers

NODES = 1, 2, 3


def read(path):
    with contextlib.suppress(OSError), open(path, "rb") as file:
        return file.read()


def starts():
    return [read(f"node{n}.log").count(b"running listen=") for n in NODES]


def restart(c, is_kill=False):
    before = starts()
    is_kill and c.crash(*NODES)
    for n in NODES:
        with open(f"{c.data(n)}/log/journal", "rb") as file:
            os.fsync(file.fileno()), os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
    for n in NODES:
        c.boot(n) if is_kill else os.kill(c.daemon(n), signal.SIGTERM)
    need(eventually(lambda: all(a > b for a, b in zip(starts(), before, strict=True)), 45), "no new daemons")
    time.sleep(2)


def case():
    c = Servers(3, Ext4, 400, settings='polling = "never"', journal_mb=16)
    need(c.start(*NODES), "the cluster has not started")
    c.volume("v")
    files = {f"m1/v/{number}": os.urandom(5000) for number in range(200)}
    for path, data in files.items():
        save(path, data)
    if not (CONTROL and VARIANT == "once"):
        [c.disks[n].tell("fail 1") for n in NODES]
    restart(c, VARIANT != "reloads")
    if VARIANT != "once" and not CONTROL:
        restart(c)
    [c.disks[n].tell("fail 0") for n in NODES]
    if VARIANT != "once":
        time.sleep(5)
        restart(c)
    is_healthy = eventually(lambda: time.sleep(1) or c.is_healthy(1, "--cluster"), 20)
    right = sum(read(path) == data for path, data in files.items())
    print(c.complaints(3, 8), c.status(1, "--cluster")[:500], sep="\n")
    print(run("echo disk?/data/log/*; emberfs accept-loss m1/v")[1])
    kept = right
    if not is_healthy:
        eventually(lambda: run("emberfs accept-loss --all --yes m1; sleep 1; ls m1/v")[0] == 0, 20)
        kept = sum(read(path) == data for path, data in files.items())
    return is_healthy and right == len(files), (
        f"after the fault the cluster is {'healthy' if is_healthy else 'not healthy for 20 s'}, "
        f"and {right} of {len(files)} messages can be read. With any accept-loss that it needs, {kept} can"
    )


main(case, "etcd etcdctl cc losetup mkfs.ext4")
