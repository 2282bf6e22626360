#!/usr/bin/env python3
"""Paths that `emberfs doctor` passes, on a stopped node.

Variant "run": `runtime_dir = "/run"`.
Variant "shm": `runtime_dir = "/dev/shm"`.
Variant "full": `mount` names a directory that has files.
Right: the doctor refuses the setting. Or the node starts, and other users can still write to /dev/shm.
Control: `runtime_dir = "/run/emberfs"`.
"""

import machines
import rig

EDITS = {"run": 'runtime_dir = "/run"', "shm": 'runtime_dir = "/dev/shm"', "full": 'mount = "/srv"'}


def case():
    servers, _ = machines.cluster(machines.package("new"))
    third = servers[3]
    third.must("systemctl stop emberfs && touch /srv/file")
    third.set('runtime_dir = "/run/emberfs"' if rig.CONTROL else EDITS[rig.VARIANT])
    if third.run("emberfs doctor")[0]:
        return True, "the doctor refuses it"
    third.run("systemctl start emberfs; journalctl -t emberfs -n 1 -o cat", show=True)
    starts, mode = rig.eventually(servers[1].is_healthy, 10), third.must("stat -c %a /dev/shm")
    figure = f"the doctor passes, the node {'starts' if starts else 'does not start'}, and /dev/shm has the mode {mode}"
    return starts and mode == "1777", figure


machines.main(case)
