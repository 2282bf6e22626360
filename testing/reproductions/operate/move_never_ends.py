#!/usr/bin/env python3
"""Five nodes. `volume move --to 4` takes 20 volumes from nodes 1, 2 and 3 to nodes 4, 1 and 3. Node 4's link has 800 Mbit/s.

Just after it has begun, node 3 dies (variant `death`), or another operator drains it (variant `drain`).
Right: the command ends, with or without an error. `rebalance` carries its moves out with the same code.
The control leaves node 3 alone.
"""

import os
import subprocess
import time

import faults
import rig
from fleet import Fleet
from rig import say


def case():
    cluster = Fleet(5, "--thin-after 1 --repair-after 15")
    m, names = cluster.mount(1), [f"v{i:02}" for i in range(20)]
    cluster.volume(*names, primary=1, replicas="2,3")
    data = os.urandom(1 << 20)
    [rig.save(f"{m}/{name}/mail-{i}", data) for name in names[:16] for i in range(25)]
    cluster.wait_healthy(), faults.narrow(cluster, 4, 800)
    command = subprocess.Popen(["emberfs", "volume", "move", "--to", "4", *(f"{m}/{name}" for name in names)])
    began = time.monotonic()
    time.sleep(0.5)
    rig.need_hit(command.poll() is None, "the move was too quick")
    if rig.VARIANT == "drain" and not rig.CONTROL:
        rig.need(say(f"emberfs node drain 3 {m}", limit=50)[0] == 0, "the drain has failed")
    elif not rig.CONTROL:
        cluster.kill(3)
    has_ended = rig.eventually(lambda: command.poll() is not None, 70 - (time.monotonic() - began))
    took = time.monotonic() - began
    say(f"emberfs status --cluster {m}")
    moved = sum(cluster.list_volumes()[f"/{name}"][0] == 4 for name in names)
    return has_ended, f"the command has {'ended after' if has_ended else 'not ended in'} {took:.0f} s; node 4 leads {moved} of 20"


rig.main(case, "etcd etcdctl nft nsenter tc")
