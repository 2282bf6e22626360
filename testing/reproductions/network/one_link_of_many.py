#!/usr/bin/env python3
"""Two nodes have a connection for each shard. The operator's checks and the repairs look only at the first.

Node 1 leads a volume, with replicas on 2 and 3, and node 4 delivers mail. A firewall between two nodes begins to refuse new
connections, and lets the established ones be.

replicas  It is between the replicas, of which one has been reloaded earlier. `ok-to-stop 1` is run, and node 1 is stopped if that succeeds.
idle      It is between 1 and 2, and their connection for the volume is reset. Nobody writes just then. Likewise for node 3.
busy      The same, but mail flows. `thin_after_s` and `repair_after_s` pass several times over, and then node 3 dies.

Right: `ok-to-stop` refuses, or no delivery fails. In `busy`, node 2's seat has gone to another node, so the volume goes on.
Control: the firewall drops all packets between the two.
"""

import re
import time

import rig
from faults import Mail
from fleet import Fleet


def busiest_connection(fleet):
    """The ports of the connection on which node 1 has sent node 2 the most."""
    text = fleet.must(1, "ss -tinH dst 10.9.0.2")
    found = re.findall(r":(\d+)\s+10\.9\.0\.2:(\d+).*?bytes_sent:(\d+)", text, re.S)
    return max(found, key=lambda it: int(it[2]))[:2]


def case():
    variant = rig.VARIANT or "replicas"
    fleet = Fleet(4, "--thin-after 2 --repair-after 6" * (variant == "busy"))
    fleet.volume("mail")
    top, one, two = f"{fleet.mount(4)}/mail", *((2, 3) if variant == "replicas" else (1, 2))
    rig.save(f"{fleet.mount(1)}/mail/old", bytes(4 << 20))
    if variant == "replicas":
        fleet.reload(2), time.sleep(3), rig.until("a healthy cluster", fleet.is_well)
    rig.until("a safe stop", lambda: not rig.run(f"emberfs ok-to-stop 1 {fleet.mount(4)}")[0])
    mail = None if variant == "idle" else Mail(top)
    rig.save(f"{top}/new", b"mail"), time.sleep(5 if variant == "idle" else 1)
    if rig.CONTROL:
        fleet.cut(one, two)
    else:
        for near, far in (one, two), (two, one):
            fleet.must(near, f"nft add rule ip f i ip saddr 10.9.0.{far} tcp flags == syn drop")
        if variant != "replicas":
            fleet.must(1, "nft add rule ip f o tcp sport {} tcp dport {} drop".format(*busiest_connection(fleet)))
    time.sleep(20 if variant == "busy" else 6)
    code, said = rig.run(f"emberfs status --cluster {fleet.mount(4)}")
    print(f"status gives {code}: {said[:700]}")
    victim = 1 if variant == "replicas" else 3
    if variant == "busy":
        print(fleet.locate(4, "mail"))
        fleet.kill(victim)
    else:
        verdict, said = rig.run(f"emberfs ok-to-stop {victim} {fleet.mount(4)}")
        print(f"ok-to-stop gives {verdict}: {said}")
        if verdict:
            return True, "ok-to-stop has refused"
        fleet.stop(victim)
    mail, began = mail or Mail(top), time.monotonic()
    time.sleep(12)
    good, failed, _ = mail.end(began)
    return not failed, f"status gave {code}; without node {victim}, {failed} of {good + failed} deliveries failed"


rig.main(case, "etcd etcdctl nft ss")
