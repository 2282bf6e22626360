#!/usr/bin/env python3
"""A home is lost, one more backup is taken, and the restore in place from the backup before the loss is interrupted.
The next backup has the marker. `prune` then removes the one backup that has the mail.

Right: "Until a later backup has no such marker, `verify` fails, and `prune` keeps the backups from before", so the restore resumes.
The control takes no backup between the loss and the restore.
"""

import json
import os

import rig
from rig import must, run


def case():
    c = rig.Dev()
    c.volume("v")
    top, repo = f"{c.mount(1)}/v", f"--repo {rig.WORK}/repo --key-file {rig.WORK}/key"
    must(f"emberfs backup init {repo} && mkdir {top}/ada")
    mail = {f"{top}/ada/{i}": os.urandom(100_000) for i in range(100)}
    for path, data in mail.items():
        rig.save(path, data)
    good = json.loads(must(f"emberfs backup run {top} {repo} --json"))[0]["id"]
    must(f"rm -r {top}/ada")
    if not rig.CONTROL:
        must(f"emberfs backup run {top} {repo}")
    # A quota stops the restore part of the way, without luck. A kill does the same.
    restore = f"emberfs backup restore /v/ada --at {good} --into {top}/ada {repo}"
    must(f"emberfs volume set {top} --quota-bytes 3M")
    rig.need(run(restore, show=True)[0], "the restore was not stopped")
    rig.need(os.path.exists(f"{top}/ada/EMBERFS-RESTORE-INCOMPLETE"), "no marker")
    must(f"emberfs volume set {top} --quota-bytes 1G && emberfs backup run {top} {repo}")
    rig.need(run(f"emberfs backup verify /v {repo}", show=True)[0], "verify has not seen the marker")
    run(f"emberfs backup prune /v --keep-last 1 {repo}", show=True)
    code, _ = run(f"{restore} --overwrite", show=True)
    back = sum(rig.contents(path) == data for path, data in mail.items())
    return back == len(mail), f"the resumed restore exits with {code}, and {back} of {len(mail)} messages are back"


rig.main(case)
