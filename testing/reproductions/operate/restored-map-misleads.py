#!/usr/bin/env python3
"""While the nodes of a removed volume are down, a restored map sends its old path to a renamed directory. A new volume made that permanent.

With `control` as a third argument, the snapshot is saved after the changes. With `lasting`, only what remains once every node is up counts.
With `emptied`, the nodes that come up have each been rebuilt since the removal.
"""
import sys
import time

from operated import Etcd, Operated, check
from rig import must, run, save, until


def case():
    etcd = Etcd()
    cluster = Operated(etcd, 6)
    cluster.start()
    cluster.wait_healthy()
    must("mkdir m1/mail; emberfs volume create m1/mail/a --primary 4 --replicas 5,6")
    must(f"{etcd.ctl} snapshot save map.db; emberfs volume remove m1/mail/a")
    until("the pins to go", lambda: run("mv m1/mail m1/archive")[0] == 0)
    must("mkdir m1/mail")
    save("m1/mail/message", b"mail")
    for n in (1, 2, 3) if "emptied" in sys.argv[3:] else ():
        cluster.stop(n)
        must(f"rm -rf data{n} run{n}")
        cluster.start(n)
        until("the removal to be kept", lambda: run(f"test -s data{n}/removed.jsonl")[0] == 0)
        cluster.wait_healthy(n)
    if "control" in sys.argv[3:]:
        must(f"{etcd.ctl} snapshot save map.db")
    cluster.stop()
    etcd.restore("map.db")
    cluster.start(1, 2, 3)
    until("confirm-map", lambda: run("emberfs confirm-map m1 --without 4,5,6")[0] == 0)
    until("give-up", lambda: run("emberfs give-up 6 m1 --yes || emberfs give-up 6 m1")[0] == 0)
    until("the root volume", lambda: run("ls m1")[0] == 0)
    lacks = lambda n: run(f"stat -c '%n %i' m{n}/mail m{n}/archive; cat m{n}/mail/message", show=True)[0]
    faults = ["the fsynced /mail/message is missing while nodes 4 to 6 are down"] if lacks(1) and "lasting" not in sys.argv[3:] else []
    run("emberfs volume create m1/mail/z --primary 1 --replicas 2,3", show=True)
    cluster.start(4, 5, 6)
    time.sleep(12)
    cluster.stop(4)
    cluster.start(4)
    until("node 4", lambda: run("ls m4/archive")[0] == 0)
    return faults + [f"it is still missing on node {n} with every node up" for n in (1, 4) if lacks(n)]


check(case)
