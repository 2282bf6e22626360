#!/usr/bin/env python3
"""Health probes of etcd hide a restore that gave it no new token. With `--control` there are none."""

from operated import Etcd, Operated, check
from rig import CONTROL, eventually, must


def probes(etcd, cluster):
    must(f"{etcd.ctl} snapshot save map.db")
    cluster.stop()
    etcd.restore("map.db")
    must(f"for i in $(seq {0 if CONTROL else 100}); do curl -s {etcd.url}/health; done")
    cluster.start()
    noticed = eventually(lambda: "has been restored" in cluster.status()[1], 12)
    return ["the nodes do not notice the restore, and no volume waits for confirm-map"] * (not noticed)


def case():
    etcd = Etcd()
    cluster = Operated(etcd)
    cluster.start()
    cluster.wait_healthy()
    must("mkdir m1/mail; emberfs volume create m1/mail/a")
    return probes(etcd, cluster)


check(case)
