#!/usr/bin/env python3
"""In a running site, a home is moved from the root volume to /to after that volume's last backup. /to then loses it, and is restored in place.

The root volume's quota has little room for a copy.
Right (docs/backup.md): the mail is restored, or the restore says that it may be missing. In the control nothing is moved, and nothing is said.
"""

import json
import time

import rig
from plant import REPO, deliver, found_below
from rig import must


def case() -> tuple[bool, str]:
    c = rig.Dev(journal_mb=32)
    c.volume("to")
    top = c.mount(1)
    mail = deliver(f"{top}/ada", 20, size=50_000)
    must(f"emberfs backup init {REPO} && emberfs volume set {top} --quota-bytes 3M && emberfs backup run -r {top} {REPO}")
    time.sleep(62)  # The trash is then older than the clocks' margin.
    must(f"emberfs backup run -r {top} {REPO}")
    if not rig.CONTROL:
        must(f"mv {top}/ada {top}/to && emberfs backup run {top} {REPO} && rm -r {top}/to/ada")
    report = json.loads(must(f"emberfs backup restore /to --into {top}/to --json {REPO} 2>notes"))
    back, has_warned = found_below(top, mail), bool(report["moves_may_be_missing_since"])
    return (back == len(mail)) != has_warned, f"{back} of {len(mail)} messages are back; warned: {has_warned}"


rig.main(case)
