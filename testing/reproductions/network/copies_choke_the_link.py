#!/usr/bin/env python3
"""A drain moves 120 MB in 24 volumes to a node whose link has 100 Mbit/s, which is 11 s of that link's time.

Right: the drain ends within 45 s, and under twice those bytes cross the link.
Control: the same bytes are in one volume.
"""

import os
import time
from pathlib import Path

import faults
import rig
from fleet import Fleet

MESSAGES = 120


def mb_sent_to_node_4() -> int:
    return int(Path("/proc/net/dev").read_text().split("v4:")[1].split()[8]) >> 20


def case() -> tuple[bool, str]:
    fleet = Fleet(4)
    mount, names = fleet.mount(1), [f"v{number}" for number in range(1 if rig.CONTROL else 24)]
    fleet.volume(*names, primary=1, replicas="2,3")
    for number in range(MESSAGES):
        rig.save(f"{mount}/{names[number % len(names)]}/{number}", os.urandom(1 << 20))
    fleet.wait_healthy()
    faults.narrow(fleet, 4, 100)
    began, before = time.monotonic(), mb_sent_to_node_4()
    code, _ = rig.run(f"emberfs node drain 3 {mount}", limit=45)
    took, sent = time.monotonic() - began, mb_sent_to_node_4() - before
    return code == 0 and sent < 2 * MESSAGES, f"the drain gave {code} after {took:.0f} s, and {sent} MB have crossed the link"


rig.main(case, "etcd etcdctl nft nsenter tc")
