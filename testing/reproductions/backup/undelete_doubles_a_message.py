#!/usr/bin/env python3
"""A home is removed and undeleted. Its user reads a message, which moves it from `new` to `cur`. The home is then removed
and undeleted again, with the same `--since`.

Right: the message is there once, since "a second command does not double a message that has been filed since the first".
The control leaves the message unread.
"""

import glob
import os

import rig
from rig import must


def case():
    c = rig.Dev()
    c.volume("v")
    home = f"{c.mount(1)}/v/ada"
    must(f"mkdir -p {home}/new {home}/cur && emberfs volume set {c.mount(1)}/v --keep-deleted 1d")
    rig.save(f"{home}/new/1.M1.host", b"message")
    lose_and_undelete = f"rm -r {home} && emberfs undelete {home} --since '1 hour ago'"
    must(lose_and_undelete)
    if not rig.CONTROL:
        os.rename(f"{home}/new/1.M1.host", f"{home}/cur/1.M1.host:2,S")
    must(lose_and_undelete, show=True)
    names = sorted(glob.glob("*/*", root_dir=home))
    return len(names) == 1, f"the one message is back as {names}"


rig.main(case)
