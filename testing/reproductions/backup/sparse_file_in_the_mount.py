#!/usr/bin/env python3
"""A file of 256 MiB that is nearly all a hole is copied with `cp -a` from a mount of the backups.

Right (docs/backup.md): a backup keeps holes, and the mount "holds what `restore` would give". So the copy is small.
The control copies from a restore.
"""

import os

import rig
from plant import REPO, browse
from rig import must


def case():
    cluster = rig.Dev()
    must(f"truncate -s 256M {cluster.mount(1)}/sparse && echo end >>{cluster.mount(1)}/sparse")
    must(f"emberfs backup init {REPO} && emberfs backup run {cluster.mount(1)} {REPO}")
    if rig.CONTROL:
        must(f"emberfs backup restore / --into out {REPO} && cp -a out/sparse copy")
    else:
        browse(REPO)
        must("cp -a history/latest/sparse copy")
    kib = os.stat("copy").st_blocks // 2
    return kib < 1024, f"the copy takes {kib} KiB"


rig.main(case)
