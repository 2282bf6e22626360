#!/usr/bin/env python3
"""A message is delivered by link and unlink, as Postfix does. The home is removed and undeleted, and the user files the message in another folder.
The operator undeletes again. Right: the message is only in its new folder. The control delivers by rename."""

import os

import rig
from rig import CONTROL, must, run


def case():
    home = rig.Dev(journal_mb=32).mount(1) + "/ada"
    must(f"emberfs volume set {os.path.dirname(home)} --keep-deleted 1d && mkdir -p {home}/{{,.Work/}}{{tmp,new,cur}}")
    must(f"cd {home} && echo mail > tmp/1 && {'mv tmp/1 new/a' if CONTROL else 'ln tmp/1 new/a && rm tmp/1'} && mv new/a cur/a")
    must(f"rm -r {home} && emberfs undelete {home} --since 1h && mv {home}/cur/a {home}/.Work/cur/a")
    code, _ = run(f"emberfs undelete {home} --since 1h", show=True)
    return not os.path.exists(f"{home}/cur/a"), f"undelete exits with {code}; the home has {must(f'cd {home} && find . -type f').split()}"


rig.main(case)
