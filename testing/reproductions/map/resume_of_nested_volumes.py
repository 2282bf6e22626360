#!/usr/bin/env python3
"""`volume create /a /a/b` is killed after it has closed /a, and before it has finished /a. The operator repeats it with `--resume`.

Right (runbook, "A volume is half made or half removed"): both volumes then work. The control names /a and /b.
"""

import os
import time

import rig
from fleet import Fleet
from rig import must, run


def is_closed(path):
    try:
        os.listdir(path)
    except OSError as error:
        return error.errno == 5
    return False


def case():
    f = Fleet(relay=True)
    second = "m1/b" if rig.CONTROL else "m1/a/b"
    create = f"emberfs volume create m1/a {second}"
    f.relay.delay = 0.3  # A slow etcd, so that the kill needs no luck.
    command = rig.spawn(create, "create")
    rig.until("the closing", lambda: is_closed("m2/a"))
    command.kill()
    f.relay.delay = 0
    time.sleep(1)
    must("emberfs volume list m1", show=True)
    said = [run(f"{create} --resume", show=True) for _ in range(2)]
    return said[-1][0] == 0 and rig.serves(second), said[-1][1]


rig.main(case, "etcd etcdctl nft nsenter")
