#!/usr/bin/env python3
"""A virtual machine without a copy is paused for 5 s, and its clock stands still meanwhile. Its processes have synced all that they wrote, and hold no lock.

Right: their next change succeeds (promises 45 and 60). The variant `library` uses the library. Control: the clock runs through the pause.
"""

import os
import signal
import struct
import time

from fleet import Fleet, send
from rig import CONTROL, LIBRARY, PROJECT, VARIANT, WORK, Process, main, must, run, spawn, until

ROUNDS = 2


def case():
    source = open(f"{PROJECT}/testing/audit/clock.c").read().replace("/etc/paused", f"{WORK}/paused")
    open("clock.c", "w").write(source)
    must("cc -O2 -shared -fPIC -o clock.so clock.c && truncate -s 8 paused")
    guest = {"LD_PRELOAD": f"{WORK}/clock.so"}
    c = Fleet(4, trusts=lambda n: False, start=False)
    c.start(1, 2, 3)
    c.process[4] = spawn(f"nsenter -t {c.net[4]} -n emberfs node --config {c.config(4)}", "node4", guest)
    until("a healthy cluster", c.is_well)
    c.volume("v")
    if VARIANT == "library":
        guest["LD_PRELOAD"] += " " + LIBRARY["LD_PRELOAD"]
    answers, skipped = [], 0
    for i in range(ROUNDS):
        p = Process(guest)
        p.must(f"os.write(fd := os.open('{c.mount(4)}/v/{i}', os.O_RDWR | os.O_CREAT), b'a'), os.fsync(fd)")
        time.sleep(1)
        machine = c.pids(4) + [p.child.pid]
        send(machine, signal.SIGSTOP), time.sleep(0.05)
        began = time.monotonic_ns()
        time.sleep(5)
        p.begin("os.write(fd, b'b'), os.fsync(fd)")
        skipped += 0 if CONTROL else time.monotonic_ns() - began
        os.pwrite(os.open("paused", os.O_WRONLY), struct.pack("q", skipped), 0)
        send(machine, signal.SIGCONT)
        answers.append(p.answer())
        p.child.kill()
    run("grep WARN node4.log | cut -c12-220", show=True)
    return answers == [(1, None)] * ROUNDS, f"the write and fsync after each pause gave {answers}"


main(case, "etcd etcdctl nft nsenter cc")
