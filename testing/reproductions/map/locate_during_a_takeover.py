#!/usr/bin/env python3
"""A volume's primary is paused, and another node is asked to `locate` a directory in it.

Right: the command answers at once, or names the new primary. The control gives `--no-follow`.
"""

import json
import time

import rig


def case():
    c = rig.Dev()
    c.volume("v")
    path = f"{c.mount(3)}/v/ada"
    rig.must(f"mkdir {path} && stat {path}")
    c.fault("pause 1")
    began = time.monotonic()
    primary = json.loads(rig.must(f"emberfs locate --json {'--no-follow' * rig.CONTROL} {path}"))["primary"]
    took = time.monotonic() - began
    return took < 1 or primary != 1, f"after {took:.1f} s it names node {primary}"


rig.main(case)
