#!/usr/bin/env python3
"""A process on a node without a copy appends A, and then B while node 3 is down. Nodes 1 and 2 lose their disks, and the
operator accepts the loss of B. Right: the process is told, so its append of C fails, and is not made.
Variant `library`: it has the library.
Control: the disks are kept, and the file holds ABC."""

import os
import time

import rig
from fleet import Fleet


def case():
    f = Fleet(4, start=False)
    f.start(*f.nodes)
    rig.until("a healthy cluster", f.is_well)
    f.volume("v")
    writer = rig.Process(rig.LIBRARY if rig.VARIANT == "library" else None)
    fd = writer.must(f"os.open('{f.mount(4)}/v/box', {os.O_WRONLY | os.O_APPEND | os.O_CREAT})")

    def append(data):
        return writer.ask(f"os.write({fd}, {data}), os.fsync({fd})")

    rig.need(append(b"A") == (1, None), "A failed")
    time.sleep(1), f.kill(3)
    rig.need(append(b"B") == (1, None), "B failed")
    f.kill(1, 2)
    if not rig.CONTROL:
        rig.must("rm -r data1 data2")
    f.start(1, 2, 3)
    if not rig.CONTROL:
        rig.until("a loss", lambda: rig.run(f"emberfs accept-loss --yes {f.mount(3)}/v")[0] == 0)
    rig.until("the volume", lambda: rig.serves(f"{f.mount(4)}/v"))
    answer, found = append(b"C"), rig.contents(f"{f.mount(4)}/v/box")
    return found == (b"A" if rig.failed(answer) else b"ABC"), f"the append and fsync gave {answer}, and the file holds {found}"


rig.main(case, "etcd etcdctl nft")
