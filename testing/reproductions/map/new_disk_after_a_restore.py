#!/usr/bin/env python3
"""etcd is restored from a snapshot, as the runbook says. Node 2 starts with a new disk, and reaches etcd a few seconds before the others.

Right: after `confirm-map` the cluster is healthy. Control: node 2 keeps its disk.
Variant `earlier`: no cut, and the disk was replaced between the snapshot and the restore.
"""

import time

import rig
from fleet import PEER, URL, Fleet
from rig import CONTROL, VARIANT, must, run, until


def case() -> tuple[bool, str]:
    f = Fleet(3)
    f.volume("v")
    must(f"etcdctl --endpoints {URL} snapshot save snap.db")
    until("a move", lambda: run("emberfs volume move m1/v --to 3")[0] == 0)
    f.kill(2)
    CONTROL or must("rm -r data2")
    if VARIANT:
        f.start(2), time.sleep(1), until("a healthy cluster", f.is_well)
    f.stop_etcd()
    VARIANT or (f.cut(1, 100), f.cut(3, 100))
    must(f"rm -r etcd && etcdctl snapshot restore snap.db --data-dir etcd --initial-cluster-token new "
         f"--initial-cluster default={PEER} --initial-advertise-peer-urls {PEER}")
    f.start_etcd()
    VARIANT or f.start(2)
    if not CONTROL and not VARIANT:
        until("the new disk's tenure", lambda: "/tenures" in run(f"etcdctl --endpoints {URL} get --prefix --keys-only ''")[1])
    time.sleep(3), f.heal()

    def is_well() -> bool:
        run("emberfs confirm-map m1")
        return f.is_well()

    is_healthy = rig.eventually(is_well, 40)
    return is_healthy, f"healthy: {is_healthy}, after {(f.log(1) + f.log(3)).count('putting it back')} write-backs"


rig.main(case, "etcd etcdctl nft nsenter")
