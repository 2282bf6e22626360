#!/usr/bin/env python3
"""A forgotten node, which all its peers refuse, says that it is healthy and ready.

Node 3 is drained and forgotten while it runs. With VARIANT `restart`, it is stopped first, and started again afterwards.
Right: 15 s later, `status` exits with 0 and /readyz gives 200 only if the node can write. The control only drains it."""

import http.client
import time

import rig
from fleet import Fleet, say


def case():
    fleet = Fleet()
    fleet.enroll(4, "--address 127.0.0.1:7404 --rack c"), fleet.install(4, fleet.new), fleet.boot(4), fleet.healthy()
    rig.must("emberfs node drain 3 m1")
    rig.need(rig.serves("m3/a"), "the drained node does not write")
    if rig.VARIANT == "restart":
        fleet.stop(3)
    if not rig.CONTROL:
        rig.must("emberfs node forget 3 m1")
    if rig.VARIANT == "restart":
        time.sleep(2), fleet.boot(3)
    time.sleep(15)
    code, _ = say("emberfs status m3")
    connection = http.client.HTTPConnection("127.0.0.1", 7483, timeout=10)
    connection.request("GET", "/readyz")
    ready = connection.getresponse().status
    writes = any(rig.serves(f"m3/{name}") for name in "abc")
    return writes or (
        code != 0 and ready != 200
    ), f"status exits with {code}, /readyz gives {ready}, node 3 can write: {writes}"


rig.main(case, "etcd etcdctl")
