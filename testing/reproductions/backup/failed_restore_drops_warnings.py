#!/usr/bin/env python3
"""A message is moved from volume a to b after b's backup, and the backup of a that had it in its trash is pruned. A restore of `/`
then runs to its end, but fails for an unrelated reason.
VARIANT `damage` (the default): one object of volume c is damaged, and the restore has `--keep-going`.
VARIANT `mode`: the restore is in place, and the top directory has been given another mode.

Right: "A restore says so if such a file may be missing". The control has no unrelated reason.
"""

import glob
import os

import rig
from rig import must, run


def case():
    c = rig.Dev()
    c.volume("a", "b", "c")
    top, repo = c.mount(1), f"--repo {rig.WORK}/repo --key-file {rig.WORK}/key"
    rig.save(f"{top}/a/message", b"mail"), rig.save(f"{top}/c/large", os.urandom(500_000))
    must(f"emberfs backup init {repo} && emberfs backup run -r {top} {repo} && mv {top}/a/message {top}/b/")
    must(f"emberfs backup run {top}/a {repo} && emberfs backup run {top}/a {repo} && emberfs backup prune /a --keep-last 1 {repo}")
    if rig.VARIANT == "mode":
        into, options = top, ""
        must(f"rm {top}/b/message {top}/c/large")
        if not rig.CONTROL:
            must(f"emberfs volume set-top --mode 751 {top}")
    else:
        into, options = "out", "--keep-going"
        if not rig.CONTROL:
            objects = filter(os.path.isfile, glob.glob("repo/data/**", recursive=True))
            with open(max(objects, key=os.path.getsize), "r+b") as pack:
                pack.seek(250_000), pack.write(b"damage")
    code, said = run(f"emberfs backup restore / --into {into} {options} {repo}", show=True)
    rig.need(code == 0 or "the rest has been restored" in said or "every file is there" in said, said)
    is_back, warns = bool(glob.glob(f"{into}/**/message", recursive=True)), "may be missing" in said
    return is_back or warns, f"exit code {code}; the moved message is back: {is_back}; the restore warns of it: {warns}"


rig.main(case)
