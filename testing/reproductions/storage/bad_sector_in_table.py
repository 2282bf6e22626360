#!/usr/bin/env python3
"""One sector of node 3's disk cannot be read until it is written again. It is the last of a table of the index.

VARIANT is one of:
  running   The sector goes bad while the node runs. `emberfs fsck` meets it.
  stopped   It goes bad while the node is stopped. The node is then started, and started again whenever it exits.
Right: within 45 s the cluster is healthy by itself, `fsck` passes, and node 3's mount gives all the mail.
The control has the bad sector in the middle of the same table.
"""

import glob
import os
import time

import rig
import servers
from rig import run


def case():
    c = servers.Servers(disk=servers.Ext4, mb=400, journal_mb=16)
    rig.need(c.start(1, 2, 3), "the nodes did not start")
    c.volume("v")
    mail = {f"v/{k}": os.urandom(400) for k in range(500)}
    for name, data in mail.items():
        rig.save(f"{c.mount(1)}/{name}", data)
    time.sleep(5)  # An idle node takes a checkpoint.

    is_stopped = rig.VARIANT == "stopped"
    is_stopped and c.stop(3)
    table = max(glob.glob(c.data(3) + "/store/index/*.sst"), key=os.path.getsize)
    size = os.path.getsize(table)
    rig.need(size > 40_000 and size % 4096, f"the table has {size} bytes")
    c.disks[3].spoil(table, size // 2 if rig.CONTROL else size - 1)

    def has_healed():
        if c.processes[3].poll() is not None:
            c.boot(3)
        time.sleep(2)
        return c.is_healthy(3, "--cluster") and not run(f"emberfs fsck {c.mount(1)}/v", limit=15)[0] and c.is_healthy(3)

    healed = rig.eventually(has_healed, 45)
    read = sum(rig.contents(f"{c.mount(3)}/{name}") == data for name, data in mail.items())
    print(c.complaints(3, 4), c.status(3)[:200], sep="\n")
    return healed and read == len(
        mail
    ), f"node 3 has {'' if healed else 'not '}healed, and its mount gives {read} of {len(mail)} messages"


rig.main(case, "etcd etcdctl cc losetup mkfs.ext4")
