#!/usr/bin/env python3
"""Of four nodes one is dead, and a thin copy has its seat. The operator runs `emberfs node drain` for it.

The spare node's link is narrow, so that a full copy takes about 25 s.
Right: when the command succeeds, the volume has three full copies.
In the control `thin_after_s` keeps its default, so that no seat is lent.
"""

import os
import time

import rig
from copies import copy_on, deliver, members
from faults import narrow
from fleet import Fleet
from rig import run, until

BALLAST_MB, MBIT = 60, 20


def case():
    c = Fleet(4, "" if rig.CONTROL else "--thin-after 2")
    c.volume("v", primary=1, replicas="2,3")
    for k in range(BALLAST_MB // 10):
        rig.save(f"m1/v/old{k}", os.urandom(10 << 20))
    until("a healthy cluster", lambda: deliver("m1/v") and c.is_well())
    number = c.locate(1, "v")["volume"]
    narrow(c, 4, MBIT)
    c.kill(3)
    if not rig.CONTROL:
        until("the thin copy", lambda: 3 not in members(c, 1, "v"), 20)

    began = time.monotonic()
    code, _ = run("emberfs node drain 3 m1", limit=100, show=True)
    took = time.monotonic() - began
    rig.need(code == 0, "the drain has failed")
    copies = {n: copy_on(c, n, number) for n in members(c, 1, "v")}
    full = sorted(n for n, it in copies.items() if it and not (it.get("thin") or it["incomplete"]))
    run("emberfs node forget 3 m1; emberfs status --cluster m1", show=True)
    return len(full) == 3, f"the drain succeeded after {took:.1f} s, when nodes {full} had full copies"


rig.main(case, "etcd etcdctl nft tc")
