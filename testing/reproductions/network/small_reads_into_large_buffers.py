#!/usr/bin/env python3
"""With no fault, 600 threads on one server each read one message of 2 kB into a buffer of 1 MiB. The primary is a round trip of 80 ms away.
That is 1.2 MB in all. Right: no read fails. Control: the buffer has 32 KiB. VARIANT: THREADS,KIB,ROUND_TRIP_MS."""

import mmap
import os
import threading
import time

import rig
from faults import Wire
from fleet import Fleet


def case():
    count, kib, trip = map(int, (rig.VARIANT or "600,1024,80").split(","))
    f, results = Fleet(3, start=False), []
    wires = [Wire(n) for n in f.nodes]
    f.start(*f.nodes), rig.until("a healthy cluster", f.is_well), f.volume("v")
    for number in range(count):
        rig.save(f"m1/v/{number}", bytes(2000))
    files = [os.open(f"m3/v/{number}", os.O_RDONLY) for number in range(count)]
    for wire in wires:
        wire.delay(trip // 4)
    time.sleep(2)
    gate = threading.Barrier(count)

    def read(fd):
        buffer = mmap.mmap(-1, (32 if rig.CONTROL else kib) << 10)
        gate.wait()
        began = time.monotonic()
        try:
            size = os.preadv(fd, [buffer], 0)
        except OSError:
            size = 0
        results.append((size, time.monotonic() - began))

    for thread in [rig.background(read, fd) for fd in files]:
        thread.join()
    failed = sum(size != 2000 for size, _ in results)
    return not failed, f"{failed} of {count} reads failed; the slowest took {max(took for _, took in results):.2f} s"


rig.main(case, "etcd etcdctl nft cc")
