#!/usr/bin/env python3
"""Somebody who can write to etcd forges entries. No path may lead elsewhere, and no volume may stay down.

The forgeries: a new volume whose way passes another directory off as /inbox; other copies, unannounced, just before
the primary dies; and other copies, or a removal together with a lost disk, while every node is down.
"""
import copy
import os
import signal
import time

from operated import Etcd, Operated, check
from rig import eventually, must, run, save

KEY = "/emberfs/mail/volume/%010d"


def case():
    etcd = Etcd()
    cluster = Operated(etcd, nodes=5)
    cluster.start(), cluster.wait_healthy()
    must("mkdir m1/inbox m1/other m1/other/x && emberfs volume create m1/other/x/v --primary 1 --replicas 2,3")
    save("m1/inbox/mail", b"mail"), save("m1/other/x/v/mail", b"mail"), cluster.wait_healthy()
    is_read = lambda path: eventually(lambda: run(f"cat {path}") == (0, "mail"), 30)

    def forge(copies):
        entry = etcd.get(KEY % 1)
        epoch = entry["placement"]["epoch"] + 5
        entry["placement"].update(copies=copies, epoch=epoch, edition={"epoch": epoch, "step": 0})
        etcd.put(KEY % 1, entry)

    entry = copy.deepcopy(etcd.get(KEY % 1))
    entry["placement"].update(volume=9, path="/inbox/x/w", epoch=0, junction=None)
    etcd.put(KEY % 9, entry), etcd.put("/emberfs/mail/news/all", entry), time.sleep(2)
    if not is_read("m4/inbox/mail"):
        return ["a forged entry has sent /inbox to another directory"]

    forge([1, 4, 5]), os.kill(cluster.daemon(1), signal.SIGKILL), cluster.kill(1)
    if not is_read("m2/other/x/v/mail"):
        return ["forged copies have stopped a takeover"]
    cluster.start(1), cluster.wait_healthy()

    for copies in [1, 4, 5], []:
        cluster.stop(), forge(copies), copies or must("rm -rf data3"), cluster.start()
        eventually(lambda: run("emberfs confirm-map m1")[0] == 0, 15)
        if not is_read("m4/other/x/v/mail"):
            return [f"the copies {copies}, forged while the nodes were down, have stopped the volume"]
        cluster.wait_healthy()
    return []


check(case)
