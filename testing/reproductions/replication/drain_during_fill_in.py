#!/usr/bin/env python3
"""CR10. Of four nodes one is dead, and a thin copy has its seat. The operator drains the dead node, so that copy is filled in, over a narrow link.

Right: when the command succeeds, the volume has three full copies.
In the control no seat is lent, and the fourth node gets an ordinary rebuild.
"""

import json
import os

from faults import narrow
from fleet import Fleet
from rig import CONTROL, emberfs, main, must, save, serves, until


def case() -> tuple[bool, str]:
    fleet = Fleet(4, "" if CONTROL else "--thin-after 1")
    fleet.volume("v")
    save("m1/v/old", os.urandom(20 << 20))
    until("a healthy cluster", lambda: serves("m1/v") and fleet.is_well())
    narrow(fleet, 4, 20)
    fleet.kill(3)
    until("the seat", lambda: CONTROL or 3 not in fleet.locate(1, "v")["replicas"])

    number = fleet.locate(1, "v")["volume"]
    must("emberfs node drain 3 m1", limit=120)
    copies = json.loads(emberfs("status", "--json", "m4").stdout)["engine"]["replication"]["volumes"]
    (copy,) = (it for it in copies if it["volume"] == number)
    is_full = not (copy.get("thin") or copy["incomplete"])
    return is_full, f"after the drain node 4's copy is {'full' if is_full else 'not filled in'}"


main(case, "etcd etcdctl nft tc")
