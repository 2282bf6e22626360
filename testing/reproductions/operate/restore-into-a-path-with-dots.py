#!/usr/bin/env python3
"""A restore in place fails midway if `--into` has `..` after a name, because it then cannot make the volumes.

With `control` as a third argument, the path has no `..`.
"""
import sys

from operated import Etcd, Operated, check
from rig import must, run, save


def case():
    repo = "--repo repo --key-file key"
    must(f"emberfs backup init {repo}; mkdir scripts")
    cluster = Operated(Etcd())
    cluster.start(), cluster.wait_healthy()
    must("emberfs volume create m1/a")
    save("m1/a/message", b"mail")
    must(f"emberfs backup run m1 --recursive {repo}; emberfs volume remove --destroy-files m1/a; rmdir m1/a")
    into = "m1" if "control" in sys.argv[3:] else "scripts/../m1"
    code, _ = run(f"emberfs backup restore / --into {into} {repo}", show=True)
    run("ls -A m1", show=True)
    return [f"the restore into {into} has failed"] if code else []


check(case)
