#!/usr/bin/env python3
"""The cluster is still at protocol version 2, as after an upgrade from 0.3 that is not finalized. So there is no trash.
Ten files are moved round three volumes, with an fsync before each removal. Meanwhile `backup run --recursive` and a restore are repeated.

Right (docs/backup.md): "A file that was moved between volumes is restored", or "A restore says so if such a file may be missing".
The control finalizes the cluster first.
"""

import json
import os
import random
import shutil
import time

import rig
from plant import REPO, Plant, deliver, found_below, schedule
from rig import must


def case():
    c = Plant(tail=schedule())
    must(f"sed -i 's/^first_version = .*/first_version = 2/' {c.dir}/cluster.toml")
    c.up().volume("a", "b", "c")
    top, end, rounds = c.mount(1), time.time() + 130, 0
    rig.CONTROL and must(f"emberfs finalize {top}")
    mail = deliver(f"{top}/a", 10)

    def move():
        for turn in range(10000):
            for name, data in mail.items():
                rig.save(f"{top}/{'bca'[turn % 3]}/{name}", data), os.unlink(f"{top}/{'abc'[turn % 3]}/{name}")
                time.sleep(random.random() * 0.06)

    mover = rig.background(move)
    while time.time() < end:
        rounds += 1
        shutil.rmtree("out", ignore_errors=True)
        must(f"emberfs backup run -r {top} && emberfs backup prune --keep-last 4 {REPO}")
        report, got = (
            json.loads(must(f"emberfs backup restore / --into out --json {REPO} 2>notes")),
            found_below("out", mail),
        )
        rig.need(mover.is_alive(), "a move has failed")
        if got < len(mail) and not report["moves_may_be_missing_since"]:
            print([(it["path"], it["time"], it["node"]) for it in report["backups"]], open("notes").read())
            return False, f"restore {rounds} has {got} of {len(mail)} files, and no warning"
    return True, f"each of {rounds} restores had every file, or warned"


rig.main(case, "etcd etcdctl")
