#!/usr/bin/env python3
"""Three sites: node 1, node 2, and nodes 3 to 5. Node 2's site is lost, and a thin copy beside node 3 takes its seat.

The operator moves the volume to the third node of node 3's site. Node 1 is sound, and 20 ms away.
Right: the move is refused, or fsyncs still wait for node 1. Once node 2 is back, each site has a copy.
The control moves the volume to node 3.
"""

import statistics
import time

import faults
import rig
from fleet import Fleet
from rig import must, say

SITES = {1: "x", 2: "y", 3: "z", 4: "z", 5: "z"}


def case():
    cluster = Fleet(5, "--thin-after 2", start=False)
    [must(f"emberfs enroll {n} --dir cluster --renew --site {name}") for n, name in SITES.items()]
    wire = faults.Wire(1)
    cluster.start(*cluster.nodes), cluster.wait_healthy()
    cluster.volume("v", primary=1, replicas="2,3")
    rig.save(f"{cluster.mount(1)}/v/old", b"old"), cluster.wait_healthy()
    cluster.kill(2)
    rig.until("the thin copy", lambda: 2 not in cluster.list_volumes()["/v"])
    (target,) = [3] if rig.CONTROL else {4, 5} - set(cluster.list_volumes()["/v"])
    wire.delay(10)
    code, _ = say(f"emberfs volume move {cluster.mount(3)}/v --to {target}")
    time.sleep(2)
    say(f"emberfs status --cluster {cluster.mount(3)}")
    primary, waits = cluster.list_volumes(3)["/v"][0], []
    for i in range(30):
        began = time.monotonic()
        rig.save(f"{cluster.mount(primary)}/v/mail-{i}", b"mail")
        waits.append(1000 * (time.monotonic() - began))
    cluster.start(2)

    def sites():
        return [SITES[n] for n in cluster.list_volumes(3)["/v"]]

    has_three = rig.eventually(lambda: len(set(sites())) == 3, 45)
    say(f"emberfs status --cluster {cluster.mount(3)}")
    wait = statistics.median(waits)
    return has_three and wait > 19, f"the move exited with {code}; a synced delivery took {wait:.1f} ms; with node 2 back, the copies are in {sites()}"


rig.main(case, "etcd etcdctl nft nsenter cc")
