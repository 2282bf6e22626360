#!/usr/bin/env python3
"""A server is away for over `thin_after_s`, and returns without one of its slow disks. There are five nodes.

Right: after `repair_after_s` its copy is rebuilt on another node, as the runbook says under "A failed slow disk".
So within 75 s (`repair_after_s` is 10) the volume has three full copies, none of them on that server.
`advice`: only `status` is judged. Right: once the server is up, it does not say to bring that server back.
The control has the same fault, but `thin_after_s` keeps its default, so that no seat is lent.
"""

import os
import time

import rig
from copies import copy_on, deliver, members
from fleet import Fleet
from rig import WORK, must, run, until

REPAIR_S = 600 if rig.VARIANT == "advice" else 10


def case():
    c = Fleet(5, f"--thin-after {60 if rig.CONTROL else 2} --repair-after {REPAIR_S}")
    c.volume("v", primary=1, replicas="2,3")
    number = c.locate(1, "v")["volume"]
    for k in range(50):
        rig.save(f"m1/v/old{k}", os.urandom(200_000))
    must(f"mkdir slow && mount -t tmpfs -o size=500m slow slow && emberfs disk add {WORK}/slow --mount m3")
    time.sleep(2)
    must("emberfs disk age m3")
    rig.need(int(must("du -sm slow").split()[0]) >= 9, "the mail has not moved to the slow disk")
    time.sleep(5)
    until("a healthy cluster", lambda: deliver("m1/v") and c.is_well())

    c.kill(3)
    until("the slow disk's release", lambda: not run("umount slow")[0])
    if rig.CONTROL:
        time.sleep(4)
    else:
        until("the thin copy", lambda: 3 not in members(c, 1, "v"), min(40, REPAIR_S - 2))
    c.start(3)
    if rig.VARIANT == "advice":
        until("node 3", lambda: c.is_mounted(3) and deliver("m3/v"))
        is_right = rig.eventually(lambda: "Bring that node back" not in run("emberfs status --cluster m1")[1], 10)
        return is_right, run("emberfs status --cluster m1")[1]

    def is_rebuilt():
        time.sleep(0.5)
        place = c.locate(1, "v")
        copy = copy_on(c, place["primary"], number)
        replicas = copy.get("replicas", [])
        are_full = all(it["live"] and not (it["degraded"] or it["bare"] or it.get("thin")) for it in replicas)
        return deliver("m1/v") and len(replicas) == 2 and are_full

    took = rig.seconds_until(is_rebuilt, 75)
    print(run("grep -h membership node1.log | cut -c1-200; emberfs status --cluster m1")[1])
    if took is None:
        return False, "75 s after the server's return the volume has only two full copies"
    return True, f"the volume had three sound, full copies {took} s after the server's return"


rig.main(case, "etcd etcdctl nft")
