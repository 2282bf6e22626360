#!/usr/bin/env python3
"""A restore of / in place fails at the quota of /v. Only /v is then backed up, and that backup is restored.

Right (docs/backup.md): "A backup of a half-restored directory does not pass for that directory."
The control backs up the root volume too, which has the marker.
"""

import rig
from plant import REPO, deliver, found_below, say
from rig import must


def case():
    c = rig.Dev()
    c.volume("v")
    top = c.mount(1)
    mail = deliver(f"{top}/v/ada", 4, size=4 << 20)
    must(f"emberfs backup init {REPO} && emberfs backup run -r {top} {REPO} && rm -r {top}/v/ada")
    must(f"emberfs volume set {top}/v --quota-bytes 2M")
    _, text = say(f"emberfs backup restore / --into {top} {REPO}")
    rig.need("quota" in text, "the restore has not failed at the quota")
    must(f"emberfs backup run -r {top if rig.CONTROL else top + '/v'} {REPO}")
    code, _ = say(f"emberfs backup restore /v --into out {REPO}")
    return code != 0, f"exit code {code}, with {found_below('out', mail)} of {len(mail)} messages"


rig.main(case)
