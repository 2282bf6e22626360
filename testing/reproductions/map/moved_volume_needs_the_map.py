#!/usr/bin/env python3
"""A volume's first three nodes are retired, one at a time. Later etcd is down, and another node reads the volume.

Node 7 has been up, and in contact with etcd, throughout the moves. It holds no copy, and has not used the volume.

Right: node 7 reads the file. While the map is down, only takeovers, moves and rebooted nodes wait.
Control: the same, but node 7 is reloaded before etcd stops.
"""

import time

from fleet import Fleet
from rig import CONTROL, eventually, main, must, need, run, save, until


def case():
    c = Fleet(7)
    must("emberfs node drain 7 m4")
    c.volume("v")
    save("m1/v/mail", b"mail")
    for node in 1, 2, 3:
        must(f"emberfs node drain {node} m4 && emberfs node forget {node} m4")
        c.stop(node)
    must("emberfs node drain --undo 7 m4")
    if CONTROL:
        c.reload(7)
    time.sleep(15)
    until("a healthy cluster", c.is_well)
    c.stop_etcd()
    need(run("cat m4/v/mail") == (0, "mail"), "node 4 does not read the file")
    began = time.monotonic()
    is_read = eventually(lambda: run("cat m7/v/mail", limit=10) == (0, "mail"), 30)
    took, said = time.monotonic() - began, run("cat m7/v/mail", limit=10)[1]
    return is_read, f"after {took:.1f} s without etcd, node 7 gets: {said}"


main(case, "etcd etcdctl nft nsenter")
