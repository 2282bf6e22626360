#!/usr/bin/env python3
"""A cluster without `[backup]` has a hold in the repository of its manual backups. Two of the volume's nodes lose their disks.

Right (docs/backup.md): `volume remove --destroy-files` refuses, since the third has held mail that no backup has.
In the control no disk is lost.
"""

import os
import select

import rig
from plant import REPO, Plant, deliver, say
from rig import must


def case() -> tuple[bool, str]:
    cluster = Plant(size=5).up()
    cluster.volume("mail", primary=3, replicas="4,5")
    volume = f"{cluster.mount(1)}/mail"
    must(f"mkdir {volume}/ada && emberfs backup run {volume} {REPO} && emberfs hold add {volume}/ada {REPO}")
    deliver(f"{volume}/ada", 1)
    if not rig.CONTROL:
        daemons = [os.pidfd_open(cluster.daemon(node)) for node in (3, 4, 5)]
        cluster.kill(3, 4, 5)
        # Each has the lock of its directory until it has ended.
        rig.until("the daemons to end", lambda: select.select(daemons, [], [], 0)[0] == daemons)
        cluster.wipe(4, 5)
        cluster.start(3, 4, 5)
        rig.until("the nodes", lambda: "5 up" in rig.run(f"emberfs status --cluster {cluster.mount(1)}")[1])
    code, said = say(f"emberfs volume remove --destroy-files {volume}")
    rig.need_hit(code == 0 or "held" in said, said)
    return code != 0, f"exit code {code}"


rig.main(case, "etcd etcdctl")
