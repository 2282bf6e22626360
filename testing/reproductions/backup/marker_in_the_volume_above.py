#!/usr/bin/env python3
"""A restore of `/` in place fails, and the operator finishes it one volume at a time, as "The whole cluster is lost" offers. Each of
those commands succeeds, and so does `backup run`. The first marker is still in the root volume.

Right: `verify /a` and `restore /a/ada` agree, and `prune /a` leaves a backup from which that restore succeeds.
The control finishes with the first command.
"""

import json
import os

import rig
from rig import must, run


def case():
    c = rig.Dev()
    c.volume("a", "b")
    top, repo = c.mount(1), f"--repo {rig.WORK}/repo --key-file {rig.WORK}/key"
    must(f"emberfs backup init {repo} && mkdir {top}/a/ada {top}/b/bob")
    for i in range(60):
        rig.save(f"{top}/a/ada/{i}", os.urandom(100_000))
    before = max(it["id"] for it in json.loads(must(f"emberfs backup run -r {top} {repo} --json")))
    must(f"rm -r {top}/a/ada {top}/b/bob && emberfs volume set {top}/a --quota-bytes 2M")  # Stops the restore without luck.
    rig.need(run(f"emberfs backup restore / --into {top} {repo}")[0], "the restore was not stopped")
    must(f"emberfs volume set {top}/a --quota-bytes 1G")
    for path in ["/"] if rig.CONTROL else ["/a", "/b"]:
        must(f"emberfs backup restore {path} --into {top}{path} --overwrite {repo}", show=True)
    must(f"emberfs backup run -r {top} {repo}", show=True)
    verified = run(f"emberfs backup verify /a {repo}", show=True)[0]
    must(f"emberfs backup prune /a --keep-last 1 {repo}", show=True)
    newest = run(f"emberfs backup restore /a/ada --into new {repo}", show=True)[0]
    earlier = run(f"emberfs backup restore /a/ada --at {before} --into old {repo}", show=True)[0]
    is_right = newest == 0 or (verified != 0 and earlier == 0)
    return is_right, f"verify exits with {verified}, the restore with {newest}, and with --at from before with {earlier}"


rig.main(case)
