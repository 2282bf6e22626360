#!/usr/bin/env python3
"""Four servers each have a main disk of 300 MB and a slow disk. A volume has 400 MB of old mail, and gets ten messages a second.

One server dies. A thin copy takes its seat, and is filled in after `repair_after_s`.
Right: within 70 s the volume has three full copies again.
In the control `thin_after_s` keeps its default, so that the fourth node gets an ordinary new copy.
"""

import os
import time

import rig
import servers
from copies import copy_on, members
from faults import Mail
from rig import WORK, must, until

OLD_MB, WAIT_S = 400, 70


def case():
    c = servers.Servers(4, mb=300, journal_mb=16, settings=f"repair_after_s = 8;thin_after_s = {60 if rig.CONTROL else 2}")
    rig.need(c.start(*c.nodes), "the nodes did not start")
    c.volume("v")
    number = c.locate(1, "v")["volume"]
    for n in c.nodes:
        must(f"emberfs disk add {servers.Tmpfs(f'{WORK}/slow{n}', 1200).path} --mount {c.mount(n)}")
    for k in range(OLD_MB):
        rig.save(f"m1/v/old{k}", os.urandom(1 << 20))
        if k % 50 == 49:
            must("for n in 1 2 3; do emberfs disk age m$n; done")
    until("a healthy cluster", lambda: c.is_healthy(1, "--cluster"))

    mail = Mail("m1/v")
    c.crash(3)
    seen = {"full": 0, "mb": 0}

    def is_rebuilt():
        time.sleep(0.2)
        copy = copy_on(c, 4, number)
        seen["full"] += "disk is full" in c.status(4)
        seen["mb"] = copy.get("bytes_imported", 0) >> 20
        return 4 in members(c, 1, "v") and copy and not (copy.get("thin") or copy["incomplete"])

    took = rig.seconds_until(is_rebuilt, WAIT_S)
    print(c.status(4)[:600], c.complaints(4), f"mail: {mail.end()}", sep="\n")
    outcome = f"the third copy was whole after {took} s" if took else f"there is no third full copy after {WAIT_S} s"
    return bool(took), f"{outcome}; node 4 has imported {seen['mb']} MB, and said {seen['full']} times that its disk is full"


rig.main(case, "etcd etcdctl")
