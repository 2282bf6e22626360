#!/usr/bin/env python3
"""A restore in place fails midway if `--into` has `..` after a name, because it then cannot make the volumes.

With `control` as a third argument, the path has no `..`.
"""
from rig import *


def case():
    repo = "--repo repo --key-file key"
    must(f"emberfs backup init {repo}; mkdir scripts")
    cluster = Cluster(Etcd())
    cluster.start(), cluster.wait_healthy()
    must("emberfs volume create m1/a")
    save("m1/a/message", b"mail")
    must(f"emberfs backup run m1 --recursive {repo}; emberfs volume remove --destroy-files m1/a; rmdir m1/a")
    into = "m1" if "control" in sys.argv[3:] else "scripts/../m1"
    code, _ = run(f"emberfs backup restore / --into {into} {repo}", show=True)
    run("ls -A m1", show=True)
    return [f"the restore into {into} has failed"] if code else []


main(case)
