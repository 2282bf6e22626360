#!/usr/bin/env python3
"""A volume that was removed while its nodes were forgotten came back with them, beside its successor at the same path.

With `plain` as a third argument, the path stays a plain directory. With `alone`, the nodes return while
all that have the order are down. With `rebuilt`, those have all had new disks, so no node has the order.
"""
import subprocess
import sys

from operated import Etcd, Operated, check
from rig import eventually, must, run, save, until

KEY = "/emberfs/mail/volume/%010d"


def case():
    etcd = Etcd()
    cluster = Operated(etcd, nodes=6)
    cluster.start(), cluster.wait_healthy()
    must("emberfs volume create m1/a --primary 4 --replicas 5,6")
    save("m1/a/inbox", b"old")
    cluster.wait_healthy()
    lost = (4, 5, 6)
    for n in lost:
        cluster.kill(n)

    def forget(n):
        # The command then waits for moves that cannot happen.
        command = subprocess.Popen(f"emberfs node forget {n} m1 --abandon-copies".split(), stdout=subprocess.PIPE)
        is_forgotten = b"is forgotten" in command.stdout.readline()
        command.kill(), command.wait()
        return is_forgotten

    for n in lost:
        until(f"node {n} to be forgotten", lambda: forget(n))
    must("emberfs volume remove --destroy-files m1/a")
    if "plain" not in sys.argv[3:]:
        must("emberfs volume create m1/a --replicas 2,3")
    save("m1/a/inbox", b"new")
    # These nodes then know of the removal only from their disks.
    cluster.stop(1, 2, 3), cluster.start(1, 2, 3)
    until("the mail", lambda: run("cat m1/a/inbox")[1] == "new")

    if "rebuilt" in sys.argv[3:]:
        for n in 1, 2, 3:
            cluster.stop(n), must(f"rm -rf data{n} run{n}"), cluster.start(n), cluster.wait_healthy(n)
    for n in lost:
        must(f"emberfs node drain --undo {n} m1; emberfs enroll {n} --dir cluster")
    if "alone" in sys.argv[3:]:
        # With three other nodes down, a recovery would wait in any case. So one is up, with an empty disk.
        cluster.stop(1, 2, 3), must("rm -rf data3 run3"), cluster.start(3, *lost)
        is_revived = eventually(lambda: etcd.get(KEY % 1)["placement"]["copies"], 15)
        if is_revived:
            return ["the removed volume is back, and will be erased with whatever is written to it"]
        cluster.start(1, 2)
    else:
        cluster.start(*lost)
    seen = lambda: {run(f"cat m{n}/a/inbox")[1] for n in cluster.nodes}
    if eventually(lambda: "old" in seen(), 12):
        return ["the removed volume is back, and hides a confirmed write"]
    if "rebuilt" in sys.argv[3:]:
        # The old copies are kept, and reported.
        return ["the new volume is not served"] * (not eventually(lambda: seen() == {"new"}, 60))
    is_settled = eventually(lambda: cluster.status()[0] == 0 and seen() == {"new"}, 60)
    cluster.status(show=True)
    return ["the cluster does not become healthy"] * (not is_settled)


check(case)
