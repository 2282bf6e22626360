#!/usr/bin/env python3
"""Three nodes are killed, and start with a bad sector in each journal, under the same confirmed message. They are
killed again, and start with one in each new journal. Then the sectors work, and the nodes start a third time.

Right: no journal is given up, and every message can be read.
Control: the second fault is left out.
"""

import os
from pathlib import Path

from rig import CONTROL, contents, eventually, main, need, save, serves
from servers import Ext4, Servers, ruin_mirror

NODES = 1, 2, 3


def start_with_bad_sector(c: Servers, message: bytes, kept: str) -> bool:
    c.crash(*NODES)
    for n in NODES:
        journal = Path(c.data(n), "log/journal")
        at = journal.read_bytes().index(message[:64])
        ruin_mirror(journal, message[:64])
        c.disks[n].spoil(journal, at)
        c.boot(n)
    return eventually(lambda: all(os.path.ismount(c.mount(n)) and c.status(n) and has_replaced(c, n, kept) for n in NODES), 60)


def has_replaced(c: Servers, node: int, kept: str) -> bool:
    path = Path(c.data(node), "log", kept)
    return path.exists() and path.stat().st_nlink == 1


def case() -> tuple[bool, str]:
    c = Servers(3, Ext4, 400, settings='polling = "never"', journal_mb=16)
    need(c.start(*NODES), "the cluster has not started")
    c.volume("v")
    files = {f"m1/v/{number}": os.urandom(10000) for number in range(20)}
    for path, data in files.items():
        save(path, data)
    last = files["m1/v/19"]
    need(eventually(lambda: all(last[-64:] in Path(c.data(n), "log/journal").read_bytes() for n in NODES), 20), "a journal lags")
    if not start_with_bad_sector(c, files["m1/v/10"], "journal.unreadable-1"):
        return False, "a journal with a bad sector has not been kept"
    if not CONTROL and not start_with_bad_sector(c, files["m1/v/5"], "journal.unreadable-2"):
        return False, "a second journal with a bad sector has not been kept"
    given_up = list(Path().glob("disk?/data/log/journal.old-*"))
    c.crash(*NODES)
    for n in NODES:
        c.disks[n].tell("bad -1")
    is_up = c.start(*NODES) and serves("m1/v")
    right = sum(contents(path) == data for path, data in files.items()) if is_up else 0
    return not given_up and right == len(files), f"{len(given_up)} journals were given up, and {right} of {len(files)} messages can be read"


main(case, "etcd etcdctl cc losetup mkfs.ext4")
