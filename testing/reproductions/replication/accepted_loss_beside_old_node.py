#!/usr/bin/env python3
"""Case TC7a in a cluster at version 3, in which one node still runs release 0.4 (EMBERFS_OLD): the surviving copy, node 3, or in variant `4` the writer's node.
In variant `old` it is node 3, and the command is of 0.4 too.
Right: `accept-loss` refuses, or the append of C fails after the accepted loss of B. Control: all nodes run the new release, still at version 3."""

import os
import time

import rig
from fleet import Fleet

OLD_NODE = 4 if rig.VARIANT == "4" else 3


def case():
    new = os.environ["PATH"]
    old = os.environ["PATH"] = f"{os.environ['EMBERFS_OLD']}:{new}"
    f = Fleet(4, start=False)
    for n in f.nodes:
        os.environ["PATH"] = old if n == OLD_NODE and not rig.CONTROL else new
        f.start(n)
    os.environ["PATH"] = new
    rig.until("a healthy cluster", f.is_well), f.volume("v")
    writer = rig.Process()
    writer.must("(fd := os.open('m4/v/box', os.O_WRONLY | os.O_APPEND | os.O_CREAT)), os.write(fd, b'A'), os.fsync(fd)")
    time.sleep(1), f.kill(3)
    writer.must("os.write(fd, b'B'), os.fsync(fd)")
    f.kill(1, 2), rig.must("rm -r data1 data2"), f.start(1, 2)
    os.environ["PATH"] = new if OLD_NODE == 4 or rig.CONTROL else old
    f.start(3)
    os.environ["PATH"] = old if rig.VARIANT == "old" and not rig.CONTROL else new
    rig.until("a loss", lambda: "add --yes" in rig.run(f"emberfs accept-loss {f.mount(3)}/v")[1], 15)
    code, said = rig.run(f"emberfs accept-loss --yes {f.mount(3)}/v")
    if code:
        return f"run an earlier release: {OLD_NODE}." in said, said
    rig.until("the volume", lambda: rig.serves("m4/v"))
    answer, found = writer.ask("os.write(fd, b'C'), os.fsync(fd)"), rig.contents("m4/v/box")
    return found == b"A", f"the append and fsync gave {answer}, and the file holds {found}"


rig.main(case, "etcd etcdctl nft")
