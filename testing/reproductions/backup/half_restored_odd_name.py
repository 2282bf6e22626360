#!/usr/bin/env python3
"""As RT1, for a directory whose name is not UTF-8: its restore in place fails, and the volume is backed up and pruned.

Right: `prune` keeps the last whole backup. The control uses an ASCII name.
"""

import rig
from plant import REPO, backups, deliver, found_below, say
from rig import must


def case():
    c = rig.Dev()
    c.volume("v")
    v, name = f"{c.mount(1)}/v", "rene" if rig.CONTROL else r"$'ren\xe9'"
    mail = deliver(f"{v}/home", 40)
    must(f"mv {v}/home {v}/{name} && emberfs backup init {REPO} && emberfs backup run {v} {REPO} && rm -r {v}/{name}")
    restore = f"emberfs backup restore /v/{name} --into {v}/{name} {REPO} --at {backups()[0]['id']}"
    must(f"emberfs volume set {v} --quota-files 10")
    rig.until("the removed files to stop counting", lambda: rig.run(f"touch {v}/probe")[0] == 0)
    must(f"emberfs volume set {v} --quota-files 20")
    rig.need("quota exceeded" in say(restore)[1], "the restore has not failed at the quota")
    must(f"ls {v}/{name}/EMBERFS-RESTORE-INCOMPLETE && emberfs volume set {v} --quota-files off")
    say(f"emberfs backup run {v} {REPO} && emberfs backup prune /v --keep-last 1 {REPO}")
    say(f"{restore} --overwrite")
    got = found_below(v, mail)
    return got == len(mail), f"{got} of {len(mail)} messages are back"


rig.main(case)
