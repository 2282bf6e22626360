#!/usr/bin/env python3
"""The root volume and etcd went back, a new volume got a removed one's number and path, and a node that returned erased it.

The root volume goes back by a second accepted loss, or with `images` as a third argument, to older images of its disks.
With `unnoticed` as well, etcd goes back to a copy of its own disk, which leaves no trace.
"""
import sys
import time

from operated import Etcd, Operated, check
from rig import eventually, must, run, save, until

IMAGES = "images" in sys.argv[3:]
UNNOTICED = "unnoticed" in sys.argv[3:]
CREATE = "emberfs volume create m1/mail --primary 1 --replicas 2,3"


def case():
    etcd = Etcd()
    cluster = Operated(etcd, 4)
    cluster.start(), cluster.wait_healthy()
    must(f"{etcd.ctl} snapshot save map.db")

    def recover():
        run("emberfs confirm-map m1 --without 4", 10)
        return run("mountpoint m1 && emberfs volume list m1 && ls m1" if IMAGES else "emberfs accept-loss m3 --yes", 10)[0] == 0

    def go_back():
        cluster.stop(), must("rm -rf data[123] run[1234]")
        if IMAGES:
            must("cp -a --sparse=always images/* .")
        if UNNOTICED:
            etcd.stop(), must("rm -rf etcd; cp -a --sparse=always etcd-image etcd"), etcd.start()
        else:
            # With a new token, the restore is noticed on a machine of any speed.
            etcd.identity += f" --initial-cluster-token {time.monotonic_ns()}"
            etcd.restore("map.db")
        cluster.start(1, 2, 3)
        until("the recovery", recover, 60)
        until("the root volume", lambda: run("ls m1")[0] == 0)

    if IMAGES:
        cluster.stop(), must("mkdir images; cp -a --sparse=always data[123] images")
        if UNNOTICED:
            etcd.stop(), must("cp -a --sparse=always etcd etcd-image"), etcd.start()
        cluster.start()
    else:
        go_back(), cluster.start(4)
    cluster.wait_healthy()
    must(f"{CREATE} && emberfs volume remove m1/mail")
    go_back()
    must(CREATE)
    save("m1/mail/inbox", b"confirmed")
    cluster.start(4)
    has_mail = lambda n: run(f"cat m{n}/mail/inbox")[1] == "confirmed"
    is_kept = eventually(lambda: has_mail(4), 30)
    time.sleep(3)
    return ["a live volume was erased, with a confirmed file"] * (not (is_kept and eventually(lambda: has_mail(2), 30)))


check(case)
