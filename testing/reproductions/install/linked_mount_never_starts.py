#!/usr/bin/env python3
"""A node whose mount point is reached through a symbolic link, under the packaged unit.

On node 3, /mnt is a link to /srv/mnt. Its configuration is as `enroll` wrote it.
Right: `emberfs doctor` refuses that, or the unit starts and stays up.
Control: /mnt is a directory.
"""

import time

import machines
import rig


def case():
    servers, _ = machines.cluster(machines.package("new"), start=(1, 2))
    third = servers[3]
    if not rig.CONTROL:
        third.must("mkdir /srv/mnt && rmdir /mnt && ln -s srv/mnt /mnt")
    if third.run("emberfs doctor")[0]:
        return True, "the doctor refuses the link"
    third.must("systemctl enable emberfs && systemctl start --no-block emberfs")
    start = time.monotonic()
    rig.until("node 3 to serve", third.serves)
    status, _ = third.run("emberfs status", show=True)
    rig.eventually(lambda: time.sleep(1) or third.run("systemctl show -P SubState emberfs")[1] != "start-post", 100)
    state = third.run("systemctl show -P SubState emberfs")[1]
    took = time.monotonic() - start
    third.run("journalctl -u emberfs -t systemd --no-pager -o cat", show=True)
    return state == "running" and status != 3, f"`status` exits with {status}; after {took:.0f} s the unit is in the state {state}"


machines.main(case)
