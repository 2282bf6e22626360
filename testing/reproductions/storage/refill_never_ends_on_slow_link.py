#!/usr/bin/env python3
"""A slow disk with 15 MB of mail fails, and is replaced. Its node gets only 10 Mbit/s, or as many as VARIANT says.

Right: `disk replace` ends in about the time that the link needs for 15 MB, as a rebuild over the same link does.
The control has 1,000 Mbit/s.
"""

import json
import os
import time

import rig
from faults import narrow
from fleet import Fleet
from rig import WORK, must, run


def case():
    fleet = Fleet()
    fleet.volume("v")
    for k in range(300):
        rig.save(f"{fleet.mount(1)}/v/{k}", os.urandom(50_000))
    new_disk = "mount -t tmpfs -o size=8g disk cold"
    must(f"mkdir cold && {new_disk} && emberfs disk add {WORK}/cold --mount m3 && emberfs disk age m3")
    narrow(fleet, 3, 1000 if rig.CONTROL else int(rig.VARIANT or 10))
    must(f"rm -r cold/* && umount -l cold && {new_disk}")

    began = time.monotonic()
    code, _ = run(f"emberfs disk replace {WORK}/cold --mount m3", limit=50)
    seconds, sent = time.monotonic() - began, json.loads(must("tc -s -j qdisc show dev v3"))[0]["bytes"]
    left = sum(it["content_bytes"] for it in json.loads(must("emberfs disk list --json m3")))
    print("a write on node 3", "succeeds" if rig.serves(f"{fleet.mount(3)}/v") else "fails")
    return (
        code == 0,
        f"after {seconds:.0f} s, the node has been sent {sent // 10**6} MB, and lacks {left // 10**6} of 15",
    )


rig.main(case, "etcd etcdctl nft tc")
