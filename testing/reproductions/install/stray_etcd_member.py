#!/usr/bin/env python3
"""The first of etcd's three members is installed afresh, and comes up empty, as a cluster of its own.

The other two have the map and a majority. Node 3 then restarts, up to three times.
Right: it serves its mount again.
Control: that member stays down.
"""

import time

import machines
import rig


def case():
    machines.network()
    servers = machines.cluster_beside_etcd(machines.package("new"))
    servers[1].must("systemctl stop etcd && rm -r /var/lib/etcd")
    servers[2].await_etcd()
    if not rig.CONTROL:
        servers[1].run_etcd(members=[1]), servers[1].await_etcd()
    for _ in range(3):
        servers[3].must("systemctl restart emberfs")
        if not rig.eventually(lambda: time.sleep(1) or servers[3].serves() and servers[2].is_healthy(), 30):
            servers[3].run("emberfs doctor | grep -e etcd -e map", show=True)
            return False, "after 30 s: " + " ".join(servers[3].run("emberfs status | head -2")[1].split())
    return True, "node 3 serves"


machines.main(case)
