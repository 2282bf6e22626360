#!/usr/bin/env python3
"""A node returns while its copy is being rebuilt on another's slow disk, which cancels the rebuild. That disk is then drained.

VARIANT `replace` has the disk fail and be replaced instead.
Right: the command ends, since the node holds no copy with old mail.
The control lets the rebuild finish before the node returns.
"""

import json
import os

import rig
from faults import narrow
from fleet import Fleet
from rig import WORK, must, run


def case():
    fleet = Fleet(4, "--repair-after 1")
    fleet.volume("v")
    for k in range(15):
        rig.save(f"{fleet.mount(1)}/v/{k}", os.urandom(1_000_000))

    def new_disk(name):
        must(f"mkdir -p {name} && mount -t tmpfs -o size=8g disk {name}")
        return f"{WORK}/{name}"

    def held():
        return sum(it["content_bytes"] for it in json.loads(must("emberfs disk list --json m4")))

    for n in fleet.nodes:
        must(f"emberfs disk add {new_disk(f'cold{n}')} --mount m{n} && emberfs disk age m{n}")
    narrow(fleet, 4, 10), fleet.stop(3)
    rig.until("the rebuild", lambda: 4 in fleet.locate(1, "v")["replicas"] if rig.CONTROL else held())
    fleet.start(3), rig.until("a healthy cluster", fleet.is_well)
    rig.need((4 in fleet.locate(1, "v")["replicas"]) == rig.CONTROL, "the rebuild was too quick")
    narrow(fleet, 4, 1000)

    if rig.VARIANT == "replace":
        must("rm -r cold4/* && umount -l cold4")
        command = f"replace {new_disk('cold4')}"
    else:
        must(f"emberfs disk add {new_disk('spare')} --mount m4")
        command = f"drain {WORK}/cold4"
    code, _ = run(f"emberfs disk {command} --mount m4", limit=40, show=True)
    run("emberfs disk list m4; emberfs volume list m4; emberfs status m4 | head -4", show=True)
    return code == 0, f"the command {'has not ended' if code else 'ends'} within 40 s, with {held()} bytes on node 4's slow disks"


rig.main(case, "etcd etcdctl nft tc")
