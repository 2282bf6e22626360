#!/usr/bin/env python3
"""The servers are a round trip of 240 ms apart. The primary is
paused. Right: writers on another server wait, and go on with their descriptors. Control: the round trip is 60 ms.
Variant `stop`: the primary is stopped after `ok-to-stop`."""

import os
import signal
import time

import rig
from faults import Wire
from fleet import Fleet, send


def write(fd, errors):
    try:
        while True:
            os.pwrite(fd, bytes(2000), 0), os.fsync(fd), time.sleep(0.02 + fd % 7 / 100)
    except OSError as error:
        errors.append(error.strerror)


def case():
    f, errors = Fleet(3, start=False), []
    wires = [Wire(n) for n in f.nodes]
    f.start(*f.nodes), rig.until("a healthy cluster", f.is_well), f.volume("v")
    for number in range(8):
        rig.background(write, os.open(f"{f.mount(3)}/v/{number}", os.O_RDWR | os.O_CREAT), errors)
    for wire in wires:
        wire.delay(15 if rig.CONTROL else 60)
    time.sleep(4)
    rig.need(not errors, "writes failed before the fault")
    if rig.VARIANT == "stop":
        rig.must(f"emberfs ok-to-stop 1 {f.mount(3)} --wait 20"), f.stop(1)
    else:
        send(f.pids(1), signal.SIGSTOP)
    time.sleep(8)
    return not errors, f"{len(errors)} of 8 writers failed {set(errors) or ''}"


rig.main(case, "etcd etcdctl nft cc")
