#!/usr/bin/env python3
"""On each of three disks, the sector of the index that holds one message fails its reads for a while. No byte is harmed.

Right: once the sectors work again, the message can be read.
Control: only two of the disks have the fault.
"""

import contextlib
import os
from pathlib import Path

from rig import CONTROL, eventually, main, need, save, until
from servers import Ext4, Servers


def contents(path: str | Path) -> bytes:
    with contextlib.suppress(OSError):
        return Path(path).read_bytes()
    return b""


def holders(data: str, message: bytes) -> list[Path]:
    """The index's tables and spare copies that have the message."""
    files = [it for it in Path(data, "store/index").rglob("*") if it.suffix in (".sst", ".start")]
    return [it for it in files if message in contents(it)]


def case() -> tuple[bool, str]:
    c = Servers(3, Ext4, 300, settings='polling = "never"', journal_mb=16)
    need(c.start(*c.nodes), "the cluster has not started")
    c.volume("v")
    message = os.urandom(100)
    for name in range(600):
        save(f"m1/v/{name}", message if name == 100 else os.urandom(100))

    def is_only_in_oldest_tables() -> bool:
        save("m1/v/large", os.urandom(4 << 20))
        found.append([holders(c.data(n), message) for n in c.nodes])
        return found[-2] == found[-1] and all(len(it) == 1 for it in found[-1])

    found: list[list[list[Path]]] = [[]]
    until("a compaction", is_only_in_oldest_tables, 90)
    c.crash(*c.nodes)
    requests = {n: Path(c.data(n), "store/rebuild-index") for n in c.nodes[CONTROL:]}
    for n, request in requests.items():
        table = max(holders(c.data(n), message))
        c.disks[n].spoil(table, table.read_bytes().index(message))
        request.touch()
    for n in c.nodes:
        c.boot(n)
    eventually(lambda: not any(it.exists() for it in requests.values()), 60)
    for n in c.nodes:
        c.disks[n].tell("bad -1")
    until("the volume", lambda: contents("m1/v/500"), 60)
    is_read = eventually(lambda: contents("m1/v/100") == message, 6)
    print(c.complaints(1), c.status(1), sep="\n")
    return is_read, f"the message can{'' if is_read else 'not'} be read once the sectors work"


main(case, "etcd etcdctl cc losetup mkfs.ext4")
