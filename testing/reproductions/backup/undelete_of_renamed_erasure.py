#!/usr/bin/env python3
"""A message is delivered by a link from `tmp`, and is erased. Its home is then renamed.

Right (docs/backup.md): `undelete` does not bring back the erased name. The control renames nothing.
"""

import os

import rig
from rig import WORK, must, run

REPO = f"--repo {WORK}/repo --key-file {WORK}/key"


def case():
    c = rig.Dev()
    c.volume("v")
    top = f"{c.mount(1)}/v"
    must(f"emberfs backup init {REPO} && emberfs volume set {top} --keep-deleted 1day")
    must(f"cd {top} && mkdir -p ada/tmp ada/new && echo mail > ada/tmp/1 && ln ada/tmp/1 ada/new && rm ada/tmp/1")
    must(f"emberfs erase --yes {top}/ada/new/1 {REPO}")
    home = f"{top}/ada" if rig.CONTROL else f"{top}/eve"
    os.rename(f"{top}/ada", home)
    run(f"emberfs undelete {home}/new --since 1h", show=True)
    names = os.listdir(f"{home}/new")
    return not names, f"{len(names)} erased names are back"


rig.main(case)
