#!/usr/bin/env python3
"""For 25 s, every packet between the three servers takes 250 ms. None is lost, and nothing else fails.

Right: writes are slow, and succeed. The fault model allows delays, and a lease lasts 3 s.
Control: packets take 120 ms.
"""

import os
import time
from rig import CONTROL, main, run
from fleet import Fleet
from faults import Wire


def writes(path):
    try:
        with open(path, "r+b", buffering=0) as file:
            file.write(os.urandom(2000))
        return True
    except OSError:
        return False


def case():
    c = Fleet(3)
    c.volume("v")
    wires = [Wire(n) for n in c.nodes]
    time.sleep(2)
    open("m1/v/box", "w").close()
    for wire in wires:
        wire.delay(60 if CONTROL else 125)
    began, results = time.monotonic(), []
    while (age := time.monotonic() - began) < 25:
        results += [writes("m1/v/box")] * (age > 8)
        time.sleep(0.5)
    print(run("emberfs status m1 | head -3; grep -c 'lost a connection' node?.log")[1])
    return all(results), f"from 8 s on, {results.count(False)} of {len(results)} writes failed"


main(case, "etcd etcdctl nft nsenter cc")
