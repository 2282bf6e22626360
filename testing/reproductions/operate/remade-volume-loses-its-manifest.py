#!/usr/bin/env python3
"""A restore leaves out a volume whose only manifest is lost, and exits with 0, if a removed volume once had the same path.

With `control` as a third argument, the earlier volume has no backup.
"""
import glob
import os
import sys

from operated import Etcd, Operated, check
from rig import must, run, save


def case():
    repo = "--repo repo --key-file key"
    manifests = lambda: set(glob.glob("repo/manifests/**/2*Z-*", recursive=True))
    must(f"emberfs backup init {repo}")
    cluster = Operated(Etcd())
    cluster.start(), cluster.wait_healthy()
    must("emberfs volume create m1/a")
    if "control" not in sys.argv[3:]:
        must(f"emberfs backup run m1/a {repo}")
    must(f"emberfs volume remove m1/a; emberfs backup run m1 {repo}")
    before = manifests()
    must("emberfs volume create m1/a")
    save("m1/a/message", b"mail")
    must(f"emberfs backup run m1/a {repo}")
    [manifest] = manifests() - before
    os.remove(manifest)
    code, _ = run(f"emberfs backup restore / --into out {repo}", show=True)
    return ["the restore has succeeded without /a"] if code == 0 and not os.path.exists("out/a/message") else []


check(case)
