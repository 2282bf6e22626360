#!/usr/bin/env python3
"""A removed file that nobody has open must stop counting against the quota, however many other removed files are open.

A process on node 2 holds 3,000 empty files open that have lost their names. The volume has room for one message.
Five times, node 1 removes the message and writes another. Right is: no write gives EDQUOT. The control holds 30 such files.
"""

import errno
import os
import time

import rig
from machines import Machines


def saves(path):
    try:
        rig.save(path, b"m" * 700000)
        return True
    except OSError as error:
        rig.need(error.errno == errno.EDQUOT, error)


def case():
    m = Machines()
    m.volume("v")
    here, old, holder = f"{m.mount(1)}/v", f"{m.mount(2)}/v/old", rig.Process()
    holder.must(
        f"len([(os.open('{old}', os.O_RDWR | os.O_CREAT), os.unlink('{old}')) for _ in range({30 if rig.CONTROL else 3000})])"
    )
    rig.must(f"emberfs volume set {here} --quota-bytes {1 << 20}")
    time.sleep(4)
    rig.need(saves(f"{here}/message"), "the first message does not fit")
    refused = []
    for _ in range(5):
        os.unlink(f"{here}/message")
        began = time.monotonic()
        if not saves(f"{here}/message"):
            rig.eventually(lambda: saves(f"{here}/message"), 25)
            refused.append(round(time.monotonic() - began, 1))
    return not refused, f"{len(refused)} of 5 writes gave EDQUOT. Seconds until they fitted: {refused}"


rig.main(case, "etcd etcdctl nsenter")
