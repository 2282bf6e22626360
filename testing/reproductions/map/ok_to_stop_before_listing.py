#!/usr/bin/env python3
"""Two daemons have started from their caches, since etcd is slow, and cannot claim a volume until they have listed it.

Each reply of etcd takes 800 ms (DELAY_MS). Nodes 2 and 3 are reloaded in turn, each until its `status` is healthy.
The operator then stops node 1, as soon as `ok-to-stop 1` allows it.
Right: no call on node 2 fails. The control waits 25 s before it asks, so that the listings have ended.
"""

import os
import time

from faults import Mail
from fleet import Fleet
from rig import CONTROL, main, run, until


def case():
    c = Fleet(3, relay=True)
    c.volume("v")
    c.relay.delay = int(os.environ.get("DELAY_MS", 800)) / 1000
    began = time.monotonic()
    for n in 2, 3:
        old = c.daemon(n)
        c.reload(n)
        until("a healthy node", lambda n=n, old=old: c.daemon(n) not in ([], old) and c.is_healthy(n))
        print(f"node {n} is healthy after {time.monotonic() - began:.1f} s")
    time.sleep(25 if CONTROL else 0)
    until("ok-to-stop", lambda: run("emberfs ok-to-stop 1 m1", show=True)[0] == 0)
    print(f"stopping node 1 after {time.monotonic() - began:.1f} s")
    mail = Mail("m2/v")
    c.stop(1)
    time.sleep(12)
    good, failed, longest = mail.end()
    return not failed, f"ok-to-stop said yes; {failed} of {good + failed} deliveries failed, the longest took {longest} s"


main(case, "etcd etcdctl nft nsenter")
