#!/usr/bin/env python3
"""A node of a given-up site returns with a failed main disk. Then a second node reboots.

Right: the first node serves its mount, but stays given up until it has its copies, so the volume recovers without it.
The control leaves that node off until its disk works.
"""

import json
import signal

from fleet import Fleet, send
from rig import CONTROL, eventually, main, must, run, serves, until


def case():
    def is_given_up():
        return any(it["is_given_up"] for it in json.loads(must("emberfs node list --json m3")))

    c = Fleet(3, sites=3)
    until("the move", lambda: run("emberfs volume move --to 2 m2")[0] == 0)
    c.kill(1)
    until("give-up", lambda: run("emberfs give-up --site s1 m3")[0] == 0)
    if not CONTROL:
        # The supervisor needs its disk to start.
        c.cut(1), c.start(1)
        until("a daemon", lambda: c.daemon(1))
    # A mount cannot be made read-only once the starting daemon has opened a file through it.
    must("mkdir ro && mount --bind data1 ro && mount -o remount,bind,ro ro && mount --bind ro data1")
    if not CONTROL:
        send(c.daemon(1), signal.SIGKILL), c.heal()
        until("node 1 to serve its mount", lambda: c.is_mounted(1) and serves("m1"))
    c.kill(2), c.start(2)
    if not eventually(lambda: serves("m3"), 40):
        return False, f"the volume is down; node 1 is given up: {is_given_up()}"
    must("mount -o remount,bind,rw data1")
    CONTROL and c.start(1)
    has_returned = eventually(lambda: not is_given_up() and c.is_well(), 40)
    return has_returned, f"the volume recovered; with its disk, node 1 returned: {has_returned}"


main(case, "etcd etcdctl nft nsenter")
