#!/usr/bin/env python3
"""A user is erased, and then 520 single messages that have a hard link elsewhere.

Right (docs/backup.md): "`--status` knows a volume's last 1,024 erasures". The control has no links.
"""

import os

import rig
from plant import deliver, say
from rig import must


def case():
    c = rig.Dev()
    c.volume("v")
    v = f"{c.mount(1)}/v"
    deliver(f"{v}/ada", 1), deliver(f"{v}/eve", 1)
    for name in deliver(f"{v}/bob", 520):
        rig.CONTROL or os.link(f"{v}/bob/{name}", f"{v}/eve/copy{name}")
    must(f"emberfs volume set {v} --keep-deleted 1d && emberfs erase --yes {v}/ada")
    before = say(f"emberfs erase --status {v}/ada")[1].splitlines()[0]
    must(f"ls -d {v}/bob/* | xargs -n1 -P4 emberfs erase --yes", limit=150)
    after = say(f"emberfs erase --status {v}/ada")[1].splitlines()[0]
    return before == after, after


rig.main(case)
