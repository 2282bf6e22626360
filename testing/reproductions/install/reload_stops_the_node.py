#!/usr/bin/env python3
"""`systemctl reload emberfs` on a node that was started with `restart = false`.

Variant "mended": the operator has first put `restart = true` back in the file, since reloading needs it.
Right: the reload works or is refused. Either way the node goes on serving.
Control: the node was started with `restart = true`.
"""

import machines
import rig


def case():
    def prepare(machine):
        if machine.number == 3 and not rig.CONTROL:
            machine.set("restart = false")

    servers, _ = machines.cluster(machines.package("new"), prepare=prepare)
    third = servers[3]
    if rig.VARIANT == "mended":
        third.set("restart = true")
    code, _ = third.run("systemctl reload emberfs && sleep 2", show=True)
    serves = rig.eventually(third.serves, 20)
    state = third.run("systemctl is-active emberfs")[1]
    return serves, f"the reload exits with {code}, the unit is {state}, and the mount {'works' if serves else 'fails for good'}"


machines.main(case)
