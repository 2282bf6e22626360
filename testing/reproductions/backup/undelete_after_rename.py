#!/usr/bin/env python3
"""A user is erased, and another user's home is then renamed to the free name. She deletes mail before and after that.

Right (docs/backup.md): `undelete` "puts back what was removed at or below a path", or fails. Her mail was never erased.
The control removes the first user with `rm -r`.
"""

import os

import rig
from rig import must, run


def case():
    c = rig.Dev()
    c.volume("v")
    top = f"{c.mount(1)}/v"
    must(f"emberfs volume set {top} --keep-deleted 1day && mkdir {top}/ada {top}/ada2 && echo old > {top}/ada/old")
    mail = {f"m{n}": os.urandom(2000) for n in range(21)}
    for name, data in mail.items():
        rig.save(f"{top}/ada2/{name}", data)
    for n in range(20):
        os.unlink(f"{top}/ada2/m{n}")
    repo = f"--repo {rig.WORK}/repo --key-file {rig.WORK}/key"
    must(f"emberfs backup init {repo}")
    must(f"rm -r {top}/ada" if rig.CONTROL else f"emberfs erase --yes {top}/ada {repo}")
    must(f"mv {top}/ada2 {top}/ada && rm {top}/ada/m20")
    code, _ = run(f"emberfs undelete {top}/ada --since 1h --json", show=True)
    back = sum(rig.contents(f"{top}/ada/{name}") == data for name, data in mail.items())
    return back == len(mail), f"exit code {code}, and {back} of {len(mail)} messages are back"


rig.main(case)
