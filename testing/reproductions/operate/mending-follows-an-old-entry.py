#!/usr/bin/env python3
"""A loss is accepted while a restored map has a removed volume's entry. The mending undoes a rename and a chmod that survived the loss. Control: `control`."""
import sys
import time

from operated import Etcd, Operated, check
from rig import must, run, save, until


def case():
    etcd = Etcd()
    cluster = Operated(etcd, 6)
    cluster.start(), cluster.wait_healthy()
    must("mkdir m1/mail; emberfs volume create m1/mail/a --primary 4 --replicas 5,6")
    must(f"{etcd.ctl} snapshot save map.db; emberfs volume remove m1/mail/a")
    until("the pins to go", lambda: run("mv m1/mail m1/archive")[0] == 0)
    must("chmod 700 m1/archive; mkdir m1/mail")
    save("m1/mail/message", b"mail"), save("m1/archive/a/old", b"old"), time.sleep(15)
    look = lambda: run("find m1 -printf '%m %p\\n' | sort", show=True)[1]
    before = look()
    if "control" in sys.argv: must(f"{etcd.ctl} snapshot save map.db")
    cluster.stop(3), save("m1/lost", b""), cluster.stop(), must("rm -rf data[12] run[12]"), etcd.restore("map.db"), cluster.start(1, 2, 3)
    if "up" in sys.argv: cluster.start(4, 5, 6), time.sleep(5)
    def recover():
        run("emberfs confirm-map m1 --without 4,5,6", 10)
        if "up" not in sys.argv: run("emberfs give-up 6 m1 --yes || emberfs give-up 6 m1", 10)
        return run("emberfs accept-loss m3 --yes", 10)[0] == 0
    until("the loss", recover, 60)
    until("the root volume", lambda: run("ls m1")[0] == 0)
    time.sleep(2)
    if "up" not in sys.argv: cluster.start(4, 5, 6)
    time.sleep(5), run("emberfs confirm-map m4"), time.sleep(10), cluster.status(show=True)
    return ["names that survived the loss have changed"] * (look() != before)

check(case)
