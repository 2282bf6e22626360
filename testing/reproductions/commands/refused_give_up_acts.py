#!/usr/bin/env python3
"""A `give-up` of two nodes that is refused has still given up the first.

Node 1 is stopped, and nodes 2 and 3 are restarted, so recovery waits for node 1. `give-up 1,2` is refused, since node 2 is alive.
Right: after the refusal the volumes still wait, or the command says that node 1 was given up. The control runs `give-up 2`."""

import re
import time

import rig
from fleet import Fleet, say


def case():
    fleet = Fleet()
    for node in 1, 2, 3:
        fleet.stop(node)
    fleet.boot(2), fleet.boot(3)
    rig.until("the wait", lambda: "waits for node 1" in rig.run("emberfs status --cluster m3")[1])
    time.sleep(4)
    rig.need(not rig.serves("m3/c"), "the volume does not wait")
    code, said = say(f"emberfs give-up {'2' if rig.CONTROL else '1,2'} m3")
    rig.need(code, "it was not refused")
    resumed = rig.eventually(lambda: rig.serves("m3/c"), 12)
    told = re.search("without node 1|node 1 .*given up", said)
    return not resumed or bool(told), f"give-up exits with {code}; volumes resumed without node 1: {resumed}"


rig.main(case, "etcd etcdctl")
