#!/usr/bin/env python3
"""A home is moved to /mail/to after that volume's last backup. The site is then restored one volume at a time.

`staged`: the new cluster is backed up after its first volume is back, and before the others are made.
`root`: the home came from the root volume, whose own files are restored by their paths, as the runbook says.
`removed`: the home came from a volume that was then removed.
Right (docs/backup.md): the mail is restored.
The control of `staged` leaves out that backup, and the others restore `/` with one command.
"""

import json
import os
import re
import time

import rig
from rig import WORK, must

REPO = f"--repo {WORK}/repo --key-file {WORK}/key"


def new_cluster():
    rig.spawn(f"emberfs dev --dir {WORK}/new --journal-mb 32 --cache-mb 64", "new")
    rig.until("the new cluster", lambda: re.search(b"(?m)^ready", rig.contents("new.log")))
    return f"{WORK}/new/mnt/1"


def case():
    c = rig.Dev(journal_mb=32)
    old = c.mount(1)
    must(f"emberfs backup init {REPO} && mkdir {old}/mail {old}/homes")
    c.volume("mail/first", "mail/from", "mail/to")
    source = f"{old}/homes" if rig.VARIANT == "root" else f"{old}/mail/from"
    os.mkdir(f"{source}/ada")
    mail = [os.urandom(2000) for _ in range(20)]
    for n, data in enumerate(mail):
        rig.save(f"{source}/ada/m{n}", data)
    must(f"emberfs backup run -r {old} {REPO}")
    time.sleep(62)  # The trash is then older than the clocks' margin.
    must(f"emberfs backup run -r {old} {REPO} && mv {source}/ada {old}/mail/to/")
    must(f"emberfs backup run {source} {old}/mail/first {old} {REPO}")
    volumes = ["/mail/first", "/mail/from", "/mail/to"]
    if rig.VARIANT == "removed":
        must(f"emberfs volume remove {source} --skip-backup")
        must(f"emberfs backup run {old} {REPO}")
        volumes.remove("/mail/from")

    new, warned = new_cluster(), []

    def restore(path):
        report = json.loads(must(f"emberfs backup restore {path} --into {new}{path} --json {REPO} 2>>notes"))
        warned.append(report["moves_may_be_missing_since"])

    if rig.CONTROL and rig.VARIANT != "staged":
        restore("/")
    else:
        os.mkdir(f"{new}/mail")
        for path in volumes:
            must(f"emberfs volume create {new}{path}")
            restore(path)
            if rig.VARIANT == "staged" and path == volumes[0] and not rig.CONTROL:
                must(f"emberfs backup run -r --take-over {new} {REPO}")
        if rig.VARIANT == "root":
            restore("/homes")
    print(rig.contents("notes").decode())
    there = {rig.contents(f"{at}/{name}") for at, _, names in os.walk(new) for name in names}
    back = sum(data in there for data in mail)
    return back == len(mail), f"{back} of {len(mail)} messages are back; warned: {any(warned)}"


rig.main(case)
