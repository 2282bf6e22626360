#!/usr/bin/env python3
"""A node of a given-up site returns and withdraws the statement, while a primary cannot reach etcd.

Right (runbook): the others refuse it only "until it has withdrawn the statement", and without the map "reads and fsyncs still
work". So the returned server reaches the volume. The control does not give the site up.
"""

import json

from fleet import Fleet
from rig import CONTROL, eventually, main, must, run, serves, until


def case():
    c = Fleet(3, sites=3, start=False)
    c.start(*c.nodes), until("a healthy cluster", c.is_well)
    c.volume("v", primary=3, replicas="1,2")
    must("emberfs volume move --to 2 m2")
    c.kill(1)
    CONTROL or until("give-up", lambda: run("emberfs give-up --site s1 m3")[0] == 0)
    until("a write", lambda: run("sleep 2")[0] == 0 and serves("m3/v"))
    c.cut(3, 100), c.start(1)
    until("node 1", lambda: c.is_mounted(1) and serves("m1"))
    until("the withdrawal", lambda: not any(it["is_given_up"] for it in json.loads(must("emberfs node list --json m2"))))
    works = eventually(lambda: serves("m1/v"), 30)
    run("emberfs status --cluster m2", show=True)
    return works, f"node 1 can write: {works}; node 2 can: {serves('m2/v')}"


main(case, "etcd etcdctl nft nsenter")
