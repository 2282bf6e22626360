#!/usr/bin/env python3
"""A volume with mail has no backup. The root volume's newest backup names it in its set.

`remade`: an earlier volume at that path had one, and was removed. The control never backs that one up.
`inside`: `verify` is given a home in the volume. The control gives it the volume.
Right (docs/backup.md): `verify` fails for "a volume that has no backup", as a restore does.
"""

import rig
from rig import WORK, must, run

REPO = f"--repo {WORK}/repo --key-file {WORK}/key"


def case():
    c = rig.Dev()
    c.volume("v")
    top = c.mount(1)
    must(f"emberfs backup init {REPO}")
    if rig.VARIANT == "remade":
        if not rig.CONTROL:
            must(f"emberfs backup run -r {top} {REPO}")
        must(f"emberfs volume remove {top}/v --skip-backup")
        c.volume("v")
    must(f"mkdir {top}/v/ada")
    rig.save(f"{top}/v/ada/inbox", b"mail")
    must(f"emberfs backup run {top} {REPO}")
    path = "/" if rig.VARIANT == "remade" else "/v" if rig.CONTROL else "/v/ada"
    verified, _ = run(f"emberfs backup verify {path} {REPO}", show=True)
    restored, back = rig.restore(REPO, {"v/ada/inbox": b"mail"})
    return verified != 0, f"verify exits with {verified}; restore with {restored}, and {back} of 1 messages"


rig.main(case)
