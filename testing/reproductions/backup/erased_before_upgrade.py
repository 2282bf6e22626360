#!/usr/bin/env python3
"""On release 0.4, which EMBERFS_OLD names, one of ada's messages is erased. Bob has it too, by a hard link.
The cluster is upgraded and finalized, and then another message of ada's is undeleted.

Right: after `erase` the path is gone from `undelete`. The control erases after the upgrade.
"""

import os

import rig
from plant import Plant, deliver, say, schedule
from rig import must


def case():
    old, path = os.environ.get("EMBERFS_OLD", ""), os.environ["PATH"]
    rig.need(os.path.exists(f"{old}/emberfs"), "set EMBERFS_OLD to the build of release 0.4")
    os.environ["PATH"] = f"{old}:{path}"
    c = Plant(tail=schedule()).up()
    c.volume("v")
    v = f"{c.mount(1)}/v"
    deliver(f"{v}/ada/cur", 2)
    must(f"emberfs volume set {v} --keep-deleted 7d && mkdir {v}/bob && ln {v}/ada/cur/m0 {v}/bob/m0")
    erase = f"emberfs erase --yes {v}/ada/cur/m0"
    rig.CONTROL or must(erase)
    os.environ["PATH"] = path
    for node in 1, 2, 3:
        c.stop(node), c.start(node), c.healthy(node)
    rig.until("finalize", lambda: rig.run(f"emberfs finalize {c.mount(1)}")[0] == 0)
    c.healthy()
    rig.CONTROL and must(erase)
    say(f"rm {v}/ada/cur/m1 && emberfs undelete {v}/ada --since 1h")
    names = sorted(os.listdir(f"{v}/ada/cur"))
    rig.need("m1" in names, "undelete did not work")
    return names == ["m1"], f"m0 was erased, and ada has {names}"


rig.main(case, "etcd etcdctl")
