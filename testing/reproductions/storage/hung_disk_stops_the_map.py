#!/usr/bin/env python3
"""Node 1's main disk hangs. The operator drains node 1, and later creates a volume on the other nodes.

Right: node 1 goes on serving its mount through the other copies, so it reads the new volume within 15 s.
The control has the same hung disk, but no drain.
"""

import time

import rig
import servers
from rig import must, run


def case():
    c, disk = servers.Servers(4, mb=300, journal_mb=16), servers.Ext4(rig.WORK + "/hanging", 400)
    c.set(1, f'data_dir = "{disk.path}/emberfs"')
    rig.need(c.start(*c.nodes), "the nodes did not start")
    c.volume("old", primary=2, replicas="1,3")
    disk.tell("hang 1")
    try:
        rig.until("node 1 to notice", lambda: rig.serves(c.mount(1) + "/old") and not c.is_healthy(1), 20)
        rig.CONTROL or must(f"emberfs node drain 1 {c.mount(2)}", limit=30)
        must(f"emberfs volume create --primary 2 --replicas 3,4 {c.mount(2)}/new", limit=20)
        rig.save(c.mount(2) + "/new/mail", b"mail")

        def read():
            return run(f"cat {c.mount(1)}/new/mail", limit=10)[1]

        is_read = rig.eventually(lambda: time.sleep(0.5) or read() == "mail", 15)
        return is_read, "node 1 reads: " + read().rsplit(": ")[-1]
    finally:
        disk.tell("hang 0")


rig.main(case, "etcd etcdctl cc losetup mkfs.ext4")
