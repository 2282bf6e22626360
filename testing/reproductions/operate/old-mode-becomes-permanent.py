#!/usr/bin/env python3
"""A volume that is created while a restored map is out of date makes the old owner and mode of a directory permanent. Control: `control`."""
import sys
import time

from operated import Etcd, Operated, check
from rig import must, run, save, until


def case():
    etcd = Etcd()
    cluster = Operated(etcd, 6)
    cluster.start(), cluster.wait_healthy()
    must("mkdir -m 755 m1/mail; emberfs volume create m1/mail/a --primary 4 --replicas 5,6")
    must(f"{etcd.ctl} snapshot save map.db; emberfs volume remove m1/mail/a")
    until("the pins to go", lambda: run("chown 7:7 m1/mail && chmod 700 m1/mail && sync m1/mail")[0] == 0)
    save("m1/mail/message", b"mail")
    if "control" in sys.argv[3:]: must(f"{etcd.ctl} snapshot save map.db")
    cluster.stop(), etcd.restore("map.db"), cluster.start(1, 2, 3)
    until("confirm-map", lambda: run("emberfs confirm-map m1 --without 4,5,6")[0] == 0)
    until("give-up", lambda: run("emberfs give-up 6 m1 --yes || emberfs give-up 6 m1")[0] == 0)
    until("the root volume", lambda: run("ls m1")[0] == 0)
    if "nocreate" not in sys.argv: run("emberfs volume create m1/mail/z --primary 1 --replicas 2,3", show=True)
    cluster.start(4, 5, 6), time.sleep(12), cluster.stop(4), cluster.start(4)
    until("node 4", lambda: run("ls m4/mail")[0] == 0)
    cluster.status(show=True)
    run("setpriv --reuid 9 --regid 9 --clear-groups cat m4/mail/message", show=True)
    return [f"node {n} shows {it}, not 700 7" for n in (1, 4) if (it := must(f"stat -c '%a %u' m{n}/mail")) != "700 7"]

check(case)
