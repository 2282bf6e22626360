#!/usr/bin/env python3
"""In a running site, the operator restores the one volume /a in place.

quota: another volume has been emptied and removed since /a's backup. The root volume has a quota, and Bob's mail.
down:  Bob has expunged a message in the root volume since /a's backup. That volume has lost its quorum, and /a is healthy.

Right: the restore succeeds and leaves no marker, and in `quota` Bob still gets mail.
The control leaves out the removal of the volume, or the expunge.
"""

import os

import rig
from rig import CONTROL, VARIANT, must, run


def case():
    c = rig.Dev("--nodes 5")
    c.volume("a", "gone", primary=4, replicas="5,3")
    top, repo = c.mount(4), f"--repo {rig.WORK}/repo --key-file {rig.WORK}/key"
    must(f"emberfs backup init {repo} && mkdir {top}/a/ada {top}/bob {top}/gone/carol && emberfs volume set {top} --quota-bytes 3M")
    for i in range(60):
        rig.save(f"{top}/a/ada/{i}", b"mail"), rig.save(f"{top}/gone/carol/{i}", os.urandom(100_000))
    must(f"echo mail > {top}/bob/1 && emberfs backup run -r {top} {repo}")
    if VARIANT == "quota" and not CONTROL:
        must(f"rm -r {top}/gone/carol && emberfs backup run {top}/gone {repo} && emberfs volume remove {top}/gone")
    elif not CONTROL:
        must(f"rm {top}/bob/1")
    must(f"emberfs backup run {top} {repo} && rm -r {top}/a/ada")
    if VARIANT == "down":
        c.fault("kill 1"), c.fault("kill 2")
        rig.until("the outage", lambda: not rig.serves(f"{top}/bob") and rig.serves(f"{top}/a"))
    code = run(f"emberfs backup restore /a --into {top}/a {repo}", show=True)[0]
    is_marked = os.path.exists(f"{top}/a/EMBERFS-RESTORE-INCOMPLETE")
    refusal = VARIANT == "quota" and run(f"head -c 200k /dev/urandom > {top}/bob/2")[1]
    return not (code or is_marked or refusal), f"the restore exits with {code}; marker left: {is_marked}; Bob's delivery: {refusal or 'no error'}"


rig.main(case)
