#!/usr/bin/env python3
"""A restore of a home in place is interrupted, and a backup is taken. The marker belongs to the mail's user, because
VARIANT `user` (the default): that user ran the restore, as one may when all the mail is vmail's.
VARIANT `chown`: root ran it, and then gave the home to its user with `chown -R`, so that she can read what is back.

Right: "A backup of a half-restored directory does not pass for that directory": `verify` and its restore fail, and `prune`
keeps the one before. In the control root runs the restore, and changes no owner.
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
    mail = {str(i): os.urandom(100_000) for i in range(100)}
    for name, data in mail.items():
        rig.save(f"{top}/ada/{name}", data)
    must(f"chown -R 5000:5000 {top} && chmod 700 {top} && emberfs backup run {top} {repo} && chmod -R a+rX repo key")
    must(f"rm -r {top}/ada && emberfs volume set {top} --quota-bytes 3M")  # Stops the restore without luck.
    how = "control" if rig.CONTROL else rig.VARIANT or "user"
    user = "setpriv --reuid 5000 --regid 5000 --clear-groups" if how == "user" else ""
    run(f"{user} emberfs backup restore /v/ada --into {top}/ada {repo}", show=True)
    rig.need(os.path.exists(f"{top}/ada/EMBERFS-RESTORE-INCOMPLETE"), "the restore has left no marker")
    if how == "chown":
        must(f"chown -R 5000:5000 {top}/ada")
    must(f"emberfs volume set {top} --quota-bytes 1G && emberfs backup run {top} {repo}")
    verified = run(f"emberfs backup verify /v {repo}", show=True)[0]
    must(f"emberfs backup prune /v --keep-last 1 {repo}", show=True)
    kept = len(json.loads(must(f"emberfs backup list /v --json {repo}")))
    code, _ = run(f"emberfs backup restore /v/ada --into {top}/ada --overwrite {repo}", show=True)
    back = sum(rig.contents(f"{top}/ada/{name}") == data for name, data in mail.items())
    figure = f"verify exits with {verified}, prune keeps {kept}, and root's restore exits with {code} with {back} of 100 messages"
    return verified != 0 and kept == 2 and (code != 0 or back == len(mail)), figure


rig.main(case, "setpriv")
