#!/usr/bin/env python3
"""Both full copies are emptied, while a thin copy has the third's seat.

Right: `accept-loss` and `status` say that the volume needs the absent node, and once that returns every file is whole.
VARIANT `gone` has that node stay away. The volume then restarts empty, once the thin copy has been emptied too.
"""

import os

import rig
from fleet import Fleet
from rig import must, run, until


def case() -> tuple[bool, str]:
    fleet, files = Fleet(4, "--thin-after 1"), {name: os.urandom(500_000) for name in ("old", "new")}

    def empty(*nodes: int) -> None:
        fleet.kill(*nodes)
        must(" && ".join(f"rm -r data{node}/*" for node in nodes))
        fleet.start(*nodes)
        until("the loss", lambda: "nothing has been changed" in run("emberfs accept-loss m4")[1])

    rig.save("m1/old", files["old"])
    until("a healthy cluster", lambda: rig.serves("m1") and fleet.is_well())
    fleet.kill(3)
    until("the seat", lambda: 4 in fleet.locate(1, "")["replicas"])
    rig.save("m1/new", files["new"])
    until("the thin copy", lambda: run("emberfs ok-to-stop 2 m1")[0] == 0)

    empty(1, 2)
    is_warned = "ONLY ON NODE 3" in must("emberfs accept-loss --yes m4")
    is_advised = rig.eventually(lambda: "start node 3" in run("emberfs status m4")[1], 20)
    if rig.VARIANT == "gone":
        empty(4)
        must("emberfs accept-loss --yes m4")
        is_right = rig.eventually(lambda: rig.serves("m1"), 40) and rig.contents("m1/new") is None
    else:
        fleet.start(3)
        is_right = rig.eventually(lambda: all(rig.contents(f"m1/{it}") == files[it] for it in files), 40)
    return is_warned and is_advised and is_right, f"warned: {is_warned}; advised: {is_advised}; restarted: {is_right}"


rig.main(case, "etcd etcdctl nft")
