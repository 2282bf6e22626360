#!/usr/bin/env python3
"""The backups of `/` are mounted. The mount's source is that path, and `findmnt` tries its argument as a source first.

Right: `findmnt /` still describes the machine's own root. The control mounts the backups of `/ada`.
"""

import rig
from plant import REPO, browse, deliver
from rig import must


def case():
    cluster = rig.Dev()
    deliver(f"{cluster.mount(1)}/ada", 1)
    must(f"emberfs backup init {REPO} && emberfs backup run {cluster.mount(1)} {REPO}")
    before = must("findmnt -no FSTYPE /")
    browse(REPO, "/ada" if rig.CONTROL else "/")
    after = must("findmnt -no FSTYPE /")
    return before == after, f"`findmnt /` gave {before}, and now gives {after}"


rig.main(case, "findmnt")
