#!/usr/bin/env python3
"""A home is restored in place, with success. Later its user expunges a message, and the operator undeletes it.
More mail comes, and the volume is backed up. There is no fault.

VARIANT is one of:
  refused  Right: that backup can be restored.
  stale    The home's messages are lost, and are restored in place with --overwrite. Right: that uses the newest backup.
The control gives `undelete` the folder, and not the home.
"""

import os

import rig
from rig import must, run


def case():
    c = rig.Dev()
    c.volume("v")
    m, repo = c.mount(1), f"--repo {rig.WORK}/repo --key-file {rig.WORK}/key"
    home, back_up = f"{m}/v/ada", f"emberfs backup run --recursive {m} {repo}"
    must(f"mkdir -p repo {home}/cur && emberfs backup init {repo}")
    rig.save(f"{home}/cur/1", b"first"), rig.save(f"{home}/sent", b"old")
    must(f"{back_up} && mv {home} {m}/v/aside && emberfs volume set {m}/v --keep-deleted 1d")
    must(f"emberfs backup restore /v/ada --into {home} {repo}")

    must(f"rm {home}/cur/1 && emberfs undelete {home}{'/cur' * rig.CONTROL} --since '1 hour ago'")
    print("the home has", os.listdir(home))
    mail = {"v/ada/cur/1": b"first", "v/ada/cur/2": b"second", "v/ada/sent": b"old and new"}
    rig.save(f"{home}/cur/2", b"second"), rig.save(f"{home}/sent", b"old and new")
    must(f"{back_up} && emberfs backup verify {repo}")

    if rig.VARIANT == "stale":
        code, _ = run(f"rm {home}/cur/* && emberfs backup restore /v/ada --into {home} --overwrite {repo}", show=True)
        right = sum(rig.contents(f"{m}/{name}") == data for name, data in mail.items())
    else:
        code, right = rig.restore(repo, mail)
    return (code, right) == (0, 3), f"the restore exits with {code}, and {right} of 3 files are right"


rig.main(case)
