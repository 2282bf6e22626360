#!/usr/bin/env python3
"""etcd has just reached its quota. It raises its alarm only at the next write, which is that of a `volume move`.

All three nodes are up throughout.
Right (CO6): the primary stays, since the map has refused its write, and the volume goes on serving.
Control: another write has raised the alarm first.
"""

import json
import os
import time

from fleet import URL, Fleet
from rig import CONTROL, eventually, main, must, need, run, save, serves

QUOTA, CTL = 400_000, f"etcdctl --endpoints {URL}"


def room():
    time.sleep(0.15)
    return QUOTA - json.loads(must(f"{CTL} endpoint status -w json"))[0]["Status"]["dbSize"]


def case():
    os.environ["ETCD_QUOTA_BACKEND_BYTES"] = str(QUOTA)
    c = Fleet(3)
    c.volume("v")
    save("m1/v/mail", b"mail")
    while (left := room()) > 0:
        must(f"yes | head -c {max(left // 3, 1500)} | {CTL} put pad")
    if CONTROL:
        run(f"{CTL} put pad x")
    need(bool(must(f"{CTL} alarm list")) == CONTROL, "the alarm is not as planned")
    run("emberfs volume move --to 2 m1/v", limit=8, show=True)
    need(must(f"{CTL} alarm list"), "etcd is not full")
    is_served = eventually(lambda: serves("m3/v"), 10)
    reads = [run(f"cat m{node}/v/mail", limit=10)[1].split(": ")[-1] for node in c.nodes]
    return is_served and reads == ["mail"] * 3, f"fsync {'works' if is_served else 'fails'}, and the nodes read {reads}"


main(case, "etcd etcdctl nft nsenter")
