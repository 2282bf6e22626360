#!/usr/bin/env python3
"""`status --cluster` and `doctor` exited with 0 after `umount -l` of a node's mount, while a process kept a file open there."""
import os

from operated import Etcd, Operated, check
from rig import SetupFailed, must, run


def case():
    cluster = Operated(Etcd())
    cluster.start(), cluster.wait_healthy()
    doctor = lambda: run(f"emberfs doctor --config {cluster.config(2)}", show=True)[0]
    if doctor():
        raise SetupFailed("doctor fails on a sound node")
    kept = os.open("m2", os.O_RDONLY)
    must("umount -l m2")
    codes = {"status": cluster.status(show=True)[0], "doctor": doctor()}
    return [f"{command} exits with 0" for command, code in codes.items() if not code]


check(case)
