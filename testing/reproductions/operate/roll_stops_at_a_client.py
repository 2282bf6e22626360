#!/usr/bin/env python3
"""Three servers, a client as node 4, and a server that was added later as node 5. `emberfs roll --cordon` reloads them.

Right: the roll exits with 0, and every server has a new daemon.
In the control node 4 is a server.
"""

import rig
from fleet import Fleet
from rig import WORK, say

RELOAD = f"'kill $(cat {WORK}/pid$N)'"


def case():
    cluster = Fleet(3)
    cluster.add(4, "--rack r4" if rig.CONTROL else "--client"), cluster.add(5, "--rack r5")
    rig.until("the new nodes", lambda: cluster.is_well() and cluster.is_healthy(4) and cluster.is_healthy(5))
    cluster.stand_in_for_ssh()
    before = {n: cluster.daemon(n) for n in (1, 2, 3, 5)}
    code, _ = say(f"emberfs roll --dir cluster --cordon {RELOAD}", limit=90)
    again = code and say(f"emberfs roll --dir cluster --cordon --nodes 4,5 {RELOAD}", limit=40)[0]
    left = [n for n in before if cluster.daemon(n) == before[n]]
    return not code and not left, f"exit {code}, and {again} when it goes on as advised; servers that were not restarted: {left}"


rig.main(case, "etcd etcdctl nft nsenter")
