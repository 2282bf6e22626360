#!/usr/bin/env python3
"""`backup run` used to outlast an outage of almost a minute, and now gives up after about 13 s.

With `control` as a third argument, the outage lasts 7 s instead of 20.
"""
import sys
import threading
import time

from operated import Etcd, Operated, check
from rig import must, run, save


def case():
    repo = "--repo repo --key-file key"
    must(f"emberfs backup init {repo}")
    cluster = Operated(Etcd(), 5)
    cluster.start(), cluster.wait_healthy()
    must("emberfs volume create m1/a --primary 3 --replicas 4,5")
    save("m1/a/inbox", b"mail")
    cluster.wait_healthy()
    cluster.kill(3), cluster.kill(4)
    threading.Timer(7 if "control" in sys.argv[3:] else 20, cluster.start, (3, 4)).start()
    began = time.time()
    code, _ = run(f"emberfs backup run --recursive m1 {repo}", 90, show=True)
    print(f"{time.time() - began:.1f} s")
    return ["the command gave up before the volume returned"] * (code != 0)


check(case)
