#!/usr/bin/env python3
"""Both replicas are down, and their primary is paused for 2.5 s meanwhile. Then one replica returns.

The primary never restarts, and etcd is up and reachable throughout.

Right: the volume takes writes again.
Control: there is no pause.
"""

import signal
import time

from fleet import Fleet, send
from rig import CONTROL, eventually, main, need, run, serves


def case():
    c = Fleet(3)
    c.volume("v", primary=1, replicas="2,3")
    need(serves("m1/v"), "no volume")
    c.kill(2, 3)
    time.sleep(2)
    if not CONTROL:
        pids = c.pids(1)
        send(pids, signal.SIGSTOP)
        time.sleep(2.5)
        send(pids, signal.SIGCONT)
    time.sleep(2)
    c.start(2)
    is_back = eventually(lambda: serves("m1/v"), 30)
    print(run("emberfs status m1")[1][:700])
    return is_back, "the volume is back" if is_back else "the volume is still down 30 s after a replica's return"


main(case, "etcd etcdctl nft nsenter")
