#!/usr/bin/env python3
"""A tree that is no Maildir has snapshots `cur` and `new`, made with `cp -al`. It is removed and undeleted, once.

Right: "undelete puts back what was removed", or names what stays in the trash and fails.
The control calls the second directory `next`.
"""

import rig
from plant import deliver, say, tree
from rig import must


def case():
    c = rig.Dev()
    c.volume("v")
    v = f"{c.mount(1)}/v"
    deliver(f"{v}/site/cur", 5)
    must(f"emberfs volume set {v} --keep-deleted 1d && cp -al {v}/site/cur {v}/site/{'next' if rig.CONTROL else 'new'}")
    before = set(tree(f"{v}/site"))
    code, _ = say(f"rm -r {v}/site && emberfs undelete {v}/site --since 1h")
    missing = sorted(before - set(tree(f"{v}/site")))
    return code != 0 or not missing, f"exit code {code}, and these are missing: {missing}"


rig.main(case)
