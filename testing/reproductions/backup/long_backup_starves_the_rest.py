#!/usr/bin/env python3
"""Node 1 leads twelve small volumes, which are backed up every 2 s. A thirteenth then needs a backup of 40 s.
`rate_mb = 1` stands for a purge or a first backup from a slow disk, which takes a seek for each file.

Right (backup.md, `interval_s`): one node is busy, but each volume has two idle copies, so the others' backups go on.
In the control the thirteenth volume stays small.
"""

import collections
import os
import time

import rig
from plant import Plant, backups, schedule
from rig import CONTROL, say

WATCH_S = 20


def case():
    site = Plant(tail=schedule(2, "rate_mb = 1")).up()
    small = [f"/v{n}" for n in range(12)]
    site.volume(*(path[1:] for path in small), "large")
    rig.until("a backup of each", lambda: len({it["path"] for it in backups("/")}) == 14)
    rig.save(f"{site.mount(1)}/large/mail", os.urandom(1000 if CONTROL else 45 << 20))
    time.sleep(10)
    before = {it["id"] for it in backups("/")}
    time.sleep(WATCH_S)
    new = collections.Counter(it["path"] for it in backups("/") if it["id"] not in before)
    say(f"emberfs status {site.mount(1)}")
    starved = [path for path in small if not new[path]]
    return not starved, f"in {WATCH_S} s, {len(starved)} of {len(small)} small volumes got no backup"


rig.main(case, "etcd etcdctl")
