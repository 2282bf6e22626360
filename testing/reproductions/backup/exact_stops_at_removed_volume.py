#!/usr/bin/env python3
"""/mail/2 is a volume, and is backed up. It is then emptied and removed, and a file is written in the ordinary directory
that it leaves. The operator rolls /mail back to that backup with `restore --exact`.

Right: the restore succeeds. The old mail is back, and the new file is set aside.
In the control the new file is written in /mail itself.
"""

import glob
import os

import rig
from plant import REPO, Plant, backups, deliver, found_below, schedule
from rig import CONTROL, must, say


def case():
    c = Plant(tail=schedule()).up()
    top = f"{c.mount(1)}/mail"
    os.mkdir(top)
    c.volume("mail/1", "mail/2")
    old = deliver(f"{top}/2/ada", 5)
    must(f"emberfs backup run --recursive {c.mount(1)}")
    then = backups("/")[-1]["time"]
    must(f"rm -r {top}/2/ada && emberfs volume remove {top}/2")
    rig.until("the directory", lambda: rig.run(f"touch {top}/2/probe && rm {top}/2/probe")[0] == 0)
    new = deliver(f"{top}/bob" if CONTROL else f"{top}/2/bob", 1)

    code, _ = say(f"emberfs backup restore /mail --at {then} --exact --into {top} {REPO}")
    back = found_below(f"{top}/2/ada", old)
    aside = sum(found_below(it, new) for it in glob.glob(f"{top}/**/EMBERFS-SET-ASIDE-*", recursive=True))
    marker = "a" if os.path.exists(f"{top}/EMBERFS-RESTORE-INCOMPLETE") else "no"
    figure = f"exit code {code}, {back} of {len(old)} messages are back, {aside} of 1 is set aside, and {marker} marker is left"
    return code == 0 and back == len(old) and aside == 1, figure


rig.main(case, "etcd etcdctl")
