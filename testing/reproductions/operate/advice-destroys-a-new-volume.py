#!/usr/bin/env python3
"""`status` tells the operator to remove a path again although a new volume is now there, and that destroys the new one.

With `control` as a third argument, the advice is not followed.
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

    restore("older.db")
    must("emberfs volume remove --destroy-files m1/a")
    must("emberfs volume create m1/a", show=True)
    save("m1/a/inbox", b"new")
    for n in LOST:
        must(f"emberfs node drain --undo {n} m1; emberfs enroll {n} --dir cluster")
    cluster.start(*LOST)
    is_advised = eventually(lambda: "is removed" in cluster.status()[1], 20) and "--destroy-files" in cluster.status()[1]
    cluster.status(show=True)
    until("the new volume", lambda: all(run(f"cat m{n}/a/inbox", 10)[1] == "new" for n in cluster.nodes))
    if is_advised and "control" not in sys.argv[3:]:
        run("emberfs volume remove --destroy-files m1/a", show=True)
    return ["following the advice has destroyed the new volume"] * (run("cat m1/a/inbox")[1] != "new")


check(case)
