#!/usr/bin/env python3
"""A restore of /mail in place fails at the quota of /mail/a, before it has restored any file. /mail/b is whole throughout.
The operator restores /mail/a by itself, and removes the marker of /mail. Later, /mail/b gets mail and is backed up.

Right: that backup can be restored, or one of the commands has named the marker in /mail/b.
The control leaves out the failed restore.
"""

import rig
from plant import REPO, deliver, found_below, say
from rig import must


def case():
    c = rig.Dev()
    top = f"{c.mount(1)}/mail"
    must(f"mkdir {top}")
    c.volume("mail/a", "mail/b")
    deliver(f"{top}/a/ada", 10), deliver(f"{top}/b/bob", 10)
    must(f"emberfs backup init {REPO} && emberfs backup run -r {top} {REPO}")
    must(f"emberfs volume set {top}/a --quota-files 5")
    code, said = (1, "") if rig.CONTROL else say(f"emberfs backup restore /mail --into {top} --overwrite {REPO}")
    rig.need(code, "the restore has not failed")
    must(f"emberfs volume set {top}/a --quota-files off && rm -f {top}/EMBERFS-RESTORE-INCOMPLETE")
    said += must(f"emberfs backup restore /mail/a --into {top}/a --overwrite {REPO}")
    mail = deliver(f"{top}/b/bob", 5, "later")
    said += must(f"emberfs backup run -r {top} {REPO}")
    said += say(f"emberfs backup verify {REPO}")[1] + say(f"emberfs backup restore /mail/b/bob --into out {REPO}")[1]
    got = found_below("out", mail)
    return got == 5 or "b/EMBERFS-RESTORE" in said, f"{got} of bob's 5 later messages are restored"


rig.main(case)
