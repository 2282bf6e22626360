#!/usr/bin/env python3
"""One server's link loses a part of its packets, and calls fail on the sound servers.

Of four nodes, node 1 leads six volumes with replicas on nodes 2 and 3. Each of the others delivers small messages to each volume,
into a directory of its own. For 25 s, node 1's link then loses a quarter of its packets in each direction. A number as the variant is another percentage.

Right: no delivery fails on the other servers, since they have two sound copies and etcd throughout.
Control: the link loses every packet. Calls then wait for one lease term, and go on.
"""

import os
import time

import rig
from faults import Mail
from fleet import Fleet

VOLUMES = "abcdef"


def case():
    percent = 100 if rig.CONTROL else int(rig.VARIANT or 25)
    fleet = Fleet(4)
    fleet.volume(*VOLUMES)
    mails = []
    for volume in VOLUMES:
        for n in 2, 3, 4:
            os.mkdir(f"{fleet.mount(n)}/{volume}/{n}"), mails.append(Mail(f"{fleet.mount(n)}/{volume}/{n}"))
    time.sleep(2)
    chance = f"numgen random mod 100 lt {percent}" * (percent < 100)
    rig.must("nft add table bridge loss && nft add chain bridge loss link '{ type filter hook postrouting priority 0; }'")
    rig.must(" && ".join(f"nft add rule bridge loss link ip {end} 10.9.0.1 {chance} drop" for end in ("saddr", "daddr")))
    began = time.monotonic()
    time.sleep(25)
    kept = sum(fleet.locate(2, it)["primary"] == 1 for it in VOLUMES)
    rig.must("nft flush chain bridge loss link")
    good, failed, longest = zip(*[it.end(began - 1) for it in mails], strict=True)
    times = [start + took - began for it in mails for start, took, error in it.results if error] or [0]
    print(rig.run("grep -h -E 'no longer the primary|no primary answers' node?.log | cut -c12-190 | sort | tail -25")[1])
    return not sum(failed), (
        f"at {percent}% loss {sum(failed)} of {sum(good) + sum(failed)} deliveries failed on sound servers, from {min(times):.0f} to {max(times):.0f} s; "
        f"the longest took {max(longest)} s, and node 1 still leads {kept} volumes"
    )


rig.main(case, "etcd etcdctl nft")
