#!/usr/bin/env python3
"""A daemon that is killed while it opens its journal loses the restart proof, and its volumes wait for a dead node.

Node 3 of three is dead. The daemon of node 1, the primary, is killed, as by the kernel when memory is short. So is its successor,
just after it has read the journal in. The supervisor stays, and starts a third. A flush takes 10 ms.

Right: the volume is back within seconds, since only daemons have restarted.
Control: the successor is killed a moment later, once it has said that it is running.
"""

import os
import signal
import time

import rig
from servers import Ext4, Servers


def case():
    os.environ["FLUSH_MS"] = "10"
    cluster = Servers(3, Ext4, 500, 'polling = "never"')
    rig.need(cluster.start(1, 2, 3), "the nodes did not start")
    cluster.volume("mail")
    top = f"{cluster.mount(2)}/mail"
    cluster.crash(3), time.sleep(1)
    rig.need(rig.serves(top), "one dead node has stopped the volume")
    if rig.CONTROL:
        look = lambda: rig.contents("node1.log").count(b"running")  # noqa: E731
    else:
        look = lambda: rig.contents(f"{cluster.data(1)}/journal-place")  # noqa: E731
    before, end = look(), time.monotonic() + 10
    os.kill(cluster.daemon(1), signal.SIGKILL)
    while look() == before:
        rig.need(time.monotonic() < end, "no second daemon has started")
    os.kill(cluster.daemon(1), signal.SIGKILL)
    began = time.monotonic()
    is_back = rig.eventually(lambda: rig.serves(top), 25)
    print(cluster.status(2)[:600])
    return is_back, f"the volume is {'back' if is_back else 'still down'} after {time.monotonic() - began:.1f} s"


rig.main(case, "etcd etcdctl losetup mkfs.ext4 cc")
