#!/usr/bin/env python3
"""A server's main disk is XFS, and fails its writes, so that XFS shuts itself down. The two other copies are sound.

Right: mail on that server goes on through the other copies. At most a change in flight fails.
Control: the disk is ext4, and is shut down.
"""

import time
from rig import CONTROL, main, need, run, until
from servers import Ext4, Servers
from faults import Mail, Xfs


def case():
    c = Servers(3, Ext4 if CONTROL else Xfs, 400, settings='polling = "never"')
    need(c.start(1, 2, 3), "the cluster has not started")
    c.volume("v")
    mail = Mail("m3/v")
    time.sleep(1)
    if CONTROL:
        c.disks[3].shut_down()
    else:
        c.disks[3].tell("fail 6")
        until("XFS to shut down", lambda: run("touch disk3/x; sync disk3/x; stat disk3")[0])
    began = time.monotonic()
    time.sleep(20)
    good, failed, _ = mail.end(began + 10)
    print(run("grep ERROR node3.log | tail -2")[1], c.status(3)[:200], sep="\n")
    return (
        good > 0 and not failed,
        f"from 10 s after the fault on, {failed} deliveries on that server failed and {good} succeeded",
    )


main(case, "etcd etcdctl cc losetup mkfs.ext4 mkfs.xfs")
