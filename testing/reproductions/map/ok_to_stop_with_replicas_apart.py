#!/usr/bin/env python3
"""A volume's two replicas cannot reach each other, and both reach the primary. The operator wants to reboot the primary.

Right: `ok-to-stop` says no, or the volume stays available once the primary has stopped.
The control leaves the link whole.
"""

import time

import rig
from fleet import Fleet
from rig import run


def case():
    fleet = Fleet()
    fleet.volume("v")
    if not rig.CONTROL:
        fleet.cut(2, 3)
    time.sleep(10)
    status = run(f"emberfs status --cluster {fleet.mount(1)}", show=True)[0]
    if fleet.run(1, f"emberfs ok-to-stop 1 {fleet.mount(1)}", show=True)[0]:
        return not rig.CONTROL, "ok-to-stop says no"
    fleet.stop(1)
    is_up = rig.eventually(lambda: rig.serves(f"{fleet.mount(2)}/v"), 15)
    return is_up, f"status exits with {status}, ok-to-stop says yes, and the volume is then {'up' if is_up else 'down'}"


rig.main(case, "etcd etcdctl nft")
