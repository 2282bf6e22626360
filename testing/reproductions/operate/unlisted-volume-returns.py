#!/usr/bin/env python3
"""A volume that was removed while a restored map lacked it came back with a later restore, and hid a confirmed write.

With `once` as a third argument there is no second restore, and the command is not run again. The copies that return must still be erased.
Control: with `control`, the map has the volume when it is removed.
"""
import subprocess
import sys
import time

from operated import Etcd, Operated, check
from rig import eventually, must, run, save, until

LOST = (4, 5, 6)


def case():
    etcd = Etcd()
    cluster = Operated(etcd, nodes=6)
    cluster.start(), cluster.wait_healthy()
    must(f"{etcd.ctl} snapshot save older.db")
    must("emberfs volume create m1/a --primary 4 --replicas 5,6")
    save("m1/a/inbox", b"old")
    cluster.wait_healthy()
    must(f"{etcd.ctl} snapshot save newer.db")
    for n in LOST:
        cluster.kill(n)

    def forget(n):
        # The command then waits for moves that cannot happen.
        command = subprocess.Popen(f"emberfs node forget {n} m1 --abandon-copies".split(), stdout=subprocess.PIPE)
        is_forgotten = b"is forgotten" in command.stdout.readline()
        command.kill(), command.wait()
        return is_forgotten

    def restore(snapshot):
        cluster.stop()
        etcd.identity += f" --initial-cluster-token {time.monotonic_ns()}"
        etcd.restore(snapshot)
        cluster.start(1, 2, 3)
        until("confirm-map", lambda: run("emberfs confirm-map m1 --without 4,5,6", 10)[0] == 0)
        for n in LOST:
            until(f"node {n} to be forgotten", lambda: forget(n))
        until("the root volume", lambda: run("ls m1")[0] == 0)

    restore("newer.db" if "control" in sys.argv[3:] else "older.db")
    must("emberfs volume remove --destroy-files m1/a")
    save("m1/a/inbox", b"new")
    if "once" not in sys.argv[3:]:
        restore("newer.db")
    for n in LOST:
        must(f"emberfs node drain --undo {n} m1; emberfs enroll {n} --dir cluster")
    cluster.start(*LOST)
    if eventually(lambda: run("cat m1/a/inbox")[1] == "old", 15):
        cluster.status(show=True)
        return ["the removed volume is back, and hides a confirmed write"]
    if "once" not in sys.argv[3:]:
        must("emberfs volume remove --destroy-files m1/a")
    if not eventually(lambda: all(run(f"cat m{n}/a/inbox")[1] == "new" for n in cluster.nodes), 20):
        return ["the confirmed write is not served"]
    return ["the cluster does not become healthy"] * (not eventually(lambda: cluster.status()[0] == 0, 20))


check(case)
