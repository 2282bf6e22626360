#!/usr/bin/env python3
"""A restore leaves out a volume whose only manifest is lost, and exits with 0, if the backup above is older than the volume.

With `control` as a third argument, the manifest is damaged instead of lost.
"""
import glob
import os
import sys

from operated import Etcd, Operated, check
from rig import must, run, save


def case():
    repo = "--repo repo --key-file key"
    must(f"emberfs backup init {repo}")
    cluster = Operated(Etcd())
    cluster.start(), cluster.wait_healthy()
    must(f"emberfs backup run m1 {repo}")
    before = set(glob.glob("repo/manifests/**/2*Z-*", recursive=True))
    must("emberfs volume create m1/a")
    save("m1/a/message", b"mail")
    must(f"emberfs backup run m1/a {repo}")
    [manifest] = set(glob.glob("repo/manifests/**/2*Z-*", recursive=True)) - before
    must(f"truncate -s 9 {manifest}" if "control" in sys.argv[3:] else f"rm {manifest}")
    run(f"emberfs backup verify {repo}", show=True)
    code, _ = run(f"emberfs backup restore / --into out {repo}", show=True)
    return ["the restore has succeeded without /a"] if code == 0 and not os.path.exists("out/a/message") else []


check(case)
