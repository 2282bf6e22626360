#!/usr/bin/env python3
"""A name in a Maildir's `tmp` still stands for the message once the home has been removed and undeleted.

A message is delivered by link and unlink, and filed by rename. Later the home is removed and undeleted, the user expunges
the message, and the operator undeletes again, with a time between the delivery and the home's removal.
Right (backup.md): the message is back in its folder, since its only other name is in `tmp`. The control delivers by rename.
"""

import os
import time

import rig
from rig import CONTROL, must, run


def case():
    home = rig.Dev(journal_mb=32).mount(1) + "/ada"
    must(f"emberfs volume set {os.path.dirname(home)} --keep-deleted 1d && mkdir -p {home}/{{,.Work/}}{{tmp,new,cur}}")
    must(f"cd {home} && echo mail > tmp/1 && {'mv tmp/1 new/a' if CONTROL else 'ln tmp/1 new/a && rm tmp/1'} && mv new/a .Work/cur/a")
    time.sleep(1)
    began = time.time()
    time.sleep(1)
    must(f"rm -r {home} && emberfs undelete {home} --since 1h && rm {home}/.Work/cur/a")
    code, said = run(f"emberfs undelete {home} --since @{began:.3f}", show=True)
    return os.path.exists(f"{home}/.Work/cur/a"), f"undelete exits with {code}; the home has {must(f'cd {home} && find . -type f').split()}"


rig.main(case)
