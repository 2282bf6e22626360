#!/usr/bin/env python3
"""A setting that needs a restart is edited on a running node.

Variant "mount": `emberfs status` and `ok-to-stop`, the first step of a restart, must still find the node.
Variant "runtime": `runtime_dir = "/run/emberfs"`. `emberfs doctor` must pass.
Control: the edit is to `mappings`, which needs a restart too.
"""

import machines
import rig

EDITS = {"mount": 'mount = "/mnt/mail"', "runtime": 'runtime_dir = "/run/emberfs"'}


def case():
    servers, _ = machines.cluster(machines.package("new"))
    third = servers[3]
    third.set("mappings = true" if rig.CONTROL else EDITS[rig.VARIANT])
    rig.need(third.serves(), "node 3 does not serve")
    commands = ["doctor"] if rig.VARIANT == "runtime" else ["status", "ok-to-stop 3 --wait 10s"]
    failed = [it for it in commands if third.run(f"emberfs {it}", show=True)[0]]
    return not failed, f"on a healthy node these commands fail: {failed}"


machines.main(case)
