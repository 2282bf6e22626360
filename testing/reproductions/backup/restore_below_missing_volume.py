#!/usr/bin/env python3
"""/mail is a volume without a backup. The volume /mail/1 below it has one, and so has the root volume.

Right: `backup restore /mail --allow-missing-volumes` restores /mail/1.
The control does not back up the root volume.
"""

import rig
from rig import must, run


def case():
    c = rig.Dev()
    c.volume("mail"), c.volume("mail/1")
    top, repo = c.mount(1), f"--repo {rig.WORK}/repo --key-file {rig.WORK}/key"
    rig.save(f"{top}/mail/1/m", b"message")
    must(f"mkdir repo && emberfs backup init {repo} && emberfs backup run {top}/mail/1 {repo}")
    if not rig.CONTROL:
        must(f"emberfs backup run {top} {repo}")
    options = ["", "--allow-missing-volumes", "--allow-missing-volumes --keep-going"]
    codes = [
        run(f"emberfs backup restore /mail --into out{n} {it} {repo}", show=True)[0] for n, it in enumerate(options)
    ]
    restored = [rig.contents(f"out{n}/1/m") == b"message" for n in range(3)]
    return restored[1] and codes[1] == 0, f"{sum(restored)} of 3 restores gave the message, with exit codes {codes}"


rig.main(case)
