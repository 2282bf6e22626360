#!/usr/bin/env python3
"""The disks of a volume's primary and of one replica are full. One block is damaged, on the primary alone.

Right: the message can be read, since two copies have it sound. It is tried five times.
The control damages the same block, and fills no disk.
"""

import glob
import os
import time

import rig
import servers
from rig import must, run


def case():
    c = servers.Servers(mb=300, journal_mb=16)
    rig.need(c.start(1, 2, 3), "the nodes did not start")
    c.volume("v")
    message = os.urandom(20_000)
    open("original", "wb").write(message)
    rig.save(c.mount(1) + "/v/mail", message), time.sleep(4)
    for n in () if rig.CONTROL else (2, 1):
        must(f"fallocate -l $(($(df -B1 --output=avail disk{n} | tail -1) - 1000000)) disk{n}/filler")
        rig.until("a full disk", lambda n=n: "This node's disk is full" in c.status(n))
    time.sleep(2)
    primary = c.locate(3, "v")["primary"]
    (segment,) = [path for path in glob.glob(c.data(primary) + "/store/segments/*") if message in rig.contents(path)]
    os.pwrite(os.open(segment, os.O_WRONLY), b"damage", rig.contents(segment).index(message) + 5000)

    reads = [run(f"cmp {c.mount(3)}/v/mail original", limit=15) for _ in range(5)]
    print(reads[-1][1], c.status(3, "--cluster")[:150], sep="\n")
    failures = sum(code != 0 for code, _ in reads)
    return not failures, f"{failures} of 5 reads failed"


rig.main(case, "etcd etcdctl")
