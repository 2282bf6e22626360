#!/usr/bin/env python3
"""The directories above volumes gain files after they have become fixed, and the top one gets a new mode.

Right (docs/backup.md): a backup "keeps owners, modes, times". So they have the same times after a restore,
into a plain directory or into a new cluster. The control leaves the top directory's mode alone.
"""

import os

import rig
from plant import REPO, Plant, schedule
from rig import must


def times(top):
    return {path: os.stat(f"{top}/{path}").st_mtime_ns for path in ("", "a", "a/b", "a/v", "a/v/c", "a/b/v")}


def case():
    c = Plant(tail=schedule()).up()
    top = c.mount(1)
    must(f"mkdir {top}/a")
    c.volume("a/v")
    must(f"mkdir {top}/a/b {top}/a/v/c")
    c.volume("a/b/v", "a/v/c/v")
    must(f"cd {top} && touch file a/file a/b/file a/v/file a/v/c/file")
    rig.CONTROL or must(f"emberfs volume set-top {top} --mode 750")
    must(f"emberfs backup run -r {top}")
    before, wrong = times(top), []
    for into in "out", Plant(tail=schedule()).up().mount(1):
        must(f"emberfs backup restore / --into {into} {REPO}")
        wrong += [f"{into}/{path}" for path, time in times(into).items() if time != before[path]]
    return not wrong, f"{len(wrong)} directories have other times {wrong}"


rig.main(case, "etcd etcdctl")
