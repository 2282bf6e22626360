#!/usr/bin/env python3
"""A round trip from the primary to its replicas takes 80 ms, which deploy.md allows between sites. Mail flows, and another program fills the primary's disk.

Right: the volume moves away, and no delivery fails (promises 46 and 56).
Control: the round trip takes 20 ms.
"""

import os
import time

from faults import Wire
from fleet import Fleet
from rig import CONTROL, LIBRARY, Process, background, main, must, run, save, until


def case():
    c = Fleet(3, start=False)
    must("mkdir data1 && mount -t tmpfs -o size=400m,mode=700 disk data1")
    wire = Wire(1)
    c.start(*c.nodes)
    until("a healthy cluster", c.is_well)
    c.volume("v")
    wire.delay(10 if CONTROL else 40)
    errors, made, is_over = [], [], []

    def deliver(number):
        time.sleep(number / 100)
        while not is_over:
            try:
                save(f"m1/v/{number}/{time.monotonic_ns()}", os.urandom(4096))
                made.append(1)
            except OSError as error:
                errors.append(error.strerror)
                time.sleep(0.2)
            time.sleep(number / 1000)

    must("mkdir m1/v/{0..23}")
    writers = [background(deliver, number) for number in range(24)]
    # A steady writer leaves fewer gaps in which a handover can succeed by luck.
    steady = Process(LIBRARY)
    steady.must("(fd := os.open('m1/v/log', os.O_RDWR | os.O_CREAT))")
    steady.begin("[(os.pwrite(fd, b'x' * 100, 0), __import__('time').sleep(0.002)) for _ in range(99999)]")
    time.sleep(2)
    began = time.monotonic()
    run("cat /dev/zero >data1/filler")
    time.sleep(15)
    primary, took = c.locate(2, "v")["primary"], time.monotonic() - began
    is_over.append(True)
    [it.join(10) for it in writers]
    run("grep -E 'level=|no longer the primary volume=1' node1.log | cut -c12-150", show=True)
    return primary != 1 and not errors, f"node {primary} leads after {took:.0f} s; {len(made)} deliveries were made, and {len(errors)} failed {set(errors) or ''}"


main(case, "etcd etcdctl nft nsenter cc")
