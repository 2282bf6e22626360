#!/usr/bin/env python3
"""After a link has stopped losing packets, calls on its server go on failing for up to 10 s.

Node 1 leads eight volumes, and node 4 delivers to each. For 7 s node 4's link loses 40% of its packets. Then it loses none. That is done three times.

Right: no delivery fails that begins over 5 s after the link has recovered. All nodes and volumes are sound by then.
Control: the link loses every packet for those 7 s.
"""

import time

import rig
from faults import Mail
from fleet import Fleet

VOLUMES = "abcdefgh"


def case():
    fleet = Fleet(4)
    fleet.volume(*VOLUMES)
    mails, lags = [Mail(f"{fleet.mount(4)}/{it}") for it in VOLUMES], []
    chance = "" if rig.CONTROL else "numgen random mod 100 lt 40"
    rig.must("nft add table bridge loss && nft add chain bridge loss link '{ type filter hook postrouting priority 0; }'")
    for _ in range(3):
        rig.must(" && ".join(f"nft add rule bridge loss link ip {end} 10.9.0.4 {chance} drop" for end in ("saddr", "daddr")))
        time.sleep(7), rig.must("nft flush chain bridge loss link")
        healed = time.monotonic()
        time.sleep(13)
        lags.append(round(max([0] + [began - healed for it in mails for began, _, error in it.results if error]), 1))
    return max(lags) <= 5, f"the last delivery that failed began {lags} s after the link had recovered"


rig.main(case, "etcd etcdctl nft")
