#!/usr/bin/env python3
"""`status --cluster` is asked about a cluster with a fault that does no harm until a server is lost.

link:       a volume's two replicas cannot reach each other. The control cuts a replica off from the primary.
lock-files: node 3's `lock_files` lacks `subscriptions.lock`. In the control it lacks `dovecot-uidlist.lock`.

Right: the command does not call the cluster healthy.
"""

from fleet import Fleet
from rig import CONTROL, PROJECT, VARIANT, eventually, main, need, until


def case():
    c = Fleet()
    c.volume("v")
    if VARIANT == "link":
        c.cut(3, 1 if CONTROL else 2)
    else:
        name = '"dovecot-uidlist.lock", ' if CONTROL else ', "subscriptions.lock"'
        lists = (PROJECT / "examples/dovecot/emberfs.toml").read_text()
        need(name in lists, "the example's list has changed")
        c.stop(3)
        c.config(3).write_text(f"protect_dovecot = false\n{lists.replace(name, '')}{c.config(3).read_text()}")
        c.start(3)
        until("node 3", lambda: c.is_mounted(3) and all(map(c.is_healthy, c.nodes)))
    is_reported = eventually(lambda: not c.is_well(), 8) and not eventually(c.is_well, 5)
    return is_reported, f"the fault is reported: {is_reported}"


main(case, "etcd etcdctl nft nsenter")
