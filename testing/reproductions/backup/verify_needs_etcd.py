#!/usr/bin/env python3
"""A sound repository is verified on a server while etcd is down.

Right (docs/backup.md): "The other commands need no cluster". The control leaves etcd running.
"""

import time

import rig
from plant import Plant, deliver, say, schedule
from rig import must


def case():
    etcd = rig.start_etcd("etcd", "http")
    c = Plant(tail=schedule(), etcd="--etcd http://127.0.0.1:2379").up()
    deliver(f"{c.mount(1)}/ada", 3)
    must(f"emberfs backup run {c.mount(1)}")
    rig.CONTROL or (etcd.kill(), etcd.wait())
    began, (code, _) = time.time(), say(f"emberfs backup verify --config {c.config(1)}")
    return code == 0, f"verify exits with {code} after {time.time() - began:.0f} s"


rig.main(case, "etcd etcdctl")
