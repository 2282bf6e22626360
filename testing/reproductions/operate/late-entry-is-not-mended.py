#!/usr/bin/env python3
"""The root volume's disks and etcd are lost together. A volume that is newer than etcd's snapshot is written back over 10 s after `accept-loss`, and was never listed. Control: `control` starts its nodes first.

With `taken`, another volume has been made under a new /mail by then. Only one of the two directories can have that name.
With `number`, a volume is made elsewhere meanwhile, and must not get the same number.
"""
import sys
import time

from operated import Etcd, Operated, check
from rig import Cluster, eventually, must, run, save, until


def check_displaced(cluster: Cluster) -> list[str]:
    """Every node lists the old volume under a displaced name, and the new one at /mail."""
    for n in cluster.nodes:
        if not eventually(lambda: "/a/message" in run(f"find m{n}")[1], 60):
            return [f"no listing on node {n} leads to /mail/a"]
        if run(f"ls m{n}/mail && cat m{n}/EMBERFS-DISPLACED-*/a/message", show=True) != (0, "b\nmail"):
            return [f"node {n} mixes up the two directories"]
    if "has displaced" not in run("emberfs volume remove m1/mail/b", show=True)[1]:
        return ["the old directory could take its name back"]
    if run("cd m1 && mv EMBERFS-*/a/message mail/b && emberfs volume remove EMBERFS-*/a", show=True)[0]:
        return ["the displaced volume cannot be emptied and removed"]
    return []

def case():
    etcd = Etcd()
    cluster = Operated(etcd, 6)
    cluster.start(), cluster.wait_healthy()
    must(f"{etcd.ctl} snapshot save map.db")
    must("mkdir m1/mail; emberfs volume create m1/mail/a --primary 4 --replicas 5,6")
    save("m4/mail/a/message", b"mail")
    cluster.stop(), must("rm -rf data[123] run[123]"), etcd.restore("map.db"), cluster.start(1, 2, 3)
    if "control" in sys.argv: cluster.start(4, 5, 6), time.sleep(5)
    def recover():
        run("emberfs confirm-map m1 --without 4,5,6", 10)
        if "control" not in sys.argv: run("emberfs give-up 6 m1 --yes || emberfs give-up 6 m1", 10)
        return run("emberfs accept-loss m3 --yes", 10)[0] == 0
    until("the loss", recover, 60)
    until("the root volume", lambda: run("ls m1")[0] == 0)
    time.sleep(13)
    if "taken" in sys.argv: must("mkdir m1/mail; emberfs volume create m1/mail/b --primary 1 --replicas 2,3")
    if "number" in sys.argv and "is volume 1," in must("emberfs volume create m1/b --primary 1 --replicas 2,3"):
        return ["a new volume has the number of /mail/a"]
    if "control" not in sys.argv: cluster.start(4, 5, 6)
    time.sleep(5), run("emberfs confirm-map m4")
    if "taken" in sys.argv: return check_displaced(cluster)
    time.sleep(5), eventually(lambda: cluster.status()[0] == 0, 15), cluster.status(show=True)
    run("cat m4/mail/a/message; ls m4/mail", show=True)
    return ["no listing leads to /mail/a"] * ("message" not in run("find m4", show=True)[1])

check(case)
