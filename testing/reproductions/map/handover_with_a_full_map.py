#!/usr/bin/env python3
"""A volume is moved while etcd is full, so that it answers reads and refuses writes.

etcd has a quota of 4 MB, and is filled until it raises its alarm. Once the primary's `status` reports that,
the operator runs `volume move`. All three nodes are up throughout.

Right: the move is refused or waits, and the volume goes on serving.
Control: the same full etcd, without the move.
"""

import os

from fleet import URL, Fleet
from rig import CONTROL, eventually, main, need, run, save, serves, until


def case():
    os.environ["ETCD_QUOTA_BACKEND_BYTES"] = "4000000"
    c = Fleet(3)
    c.volume("v")
    save("m1/v/mail", b"mail")
    until(
        "a full etcd", lambda: "space exceeded" in run(f"yes | head -c 500000 | etcdctl --endpoints {URL} put pad")[1]
    )
    until("the report", lambda: "or is full" in run("emberfs status m1")[1])
    need(serves("m3/v"), "the volume is down before the move")
    run("sleep 7" if CONTROL else "emberfs volume move --to 2 m1/v", limit=8, show=True)
    is_served = eventually(lambda: serves("m3/v"), 15)
    reads = [run(f"cat m{node}/v/mail", limit=10)[1].split(": ")[-1] for node in c.nodes]
    return is_served and reads == ["mail"] * 3, f"fsync {'works' if is_served else 'fails'}, and the nodes read {reads}"


main(case, "etcd etcdctl nft nsenter")
