#!/usr/bin/env python3
"""This release takes backups before `finalize`, and an earlier release prunes them. EMBERFS_OLD is that build.

VARIANT `finalized` takes them after `finalize`.
Right: nothing is lost, so `verify` passes, and a restore of the newest backups succeeds.
The control prunes with this release.
"""

import os

import rig
from plant import REPO, Plant, deliver, say, schedule
from rig import must


def case():
    old = os.environ.get("EMBERFS_OLD", "") + "/emberfs"
    rig.need(os.path.exists(old), "set EMBERFS_OLD to the build of an earlier release")
    c = Plant(tail=schedule())
    if rig.VARIANT != "finalized":
        must(f"sed -i 's/^first_version = .*/first_version = 3/' {c.dir}/cluster.toml")
    c.up().volume("a", "b")
    top = c.mount(1)
    must(f"emberfs backup run -r {top}")
    for turn in range(3):
        deliver(f"{top}/a/ada", 3, f"t{turn}")
        must(f"emberfs backup run {top}/a")
    must(f"{'emberfs' if rig.CONTROL else old} backup prune --keep-last 1 {REPO}", show=True)
    must(f"{old} backup verify {REPO}")
    must(f"emberfs backup prune --config {c.config(1)}")  # The schedule's own prune does not mend it.
    verified = say(f"emberfs backup verify {REPO}")[0]
    restored = say(f"emberfs backup restore / --into out {REPO}")[0]
    return restored == 0 and verified == 0, f"verify exits with {verified}, a restore with {restored}"


rig.main(case, "etcd etcdctl")
