#!/usr/bin/env python3
"""`volume remove` resolves `..` by the names alone, so after a symbolic link it destroys another volume than the path leads to.

With `control` as a third argument, the path has no link.
"""
import os
import sys

from operated import Etcd, Operated, check
from rig import must, run, save


def case():
    cluster = Operated(Etcd())
    cluster.start(), cluster.wait_healthy()
    must("mkdir -p m1/old/01; ln -s old/01 m1/former; emberfs volume create m1/02 m1/old/02")
    save("m1/02/inbox", b"live"), save("m1/old/02/inbox", b"obsolete")
    path = "m1/old/01/../02" if "control" in sys.argv[3:] else "m1/former/../02"
    assert must(f"cat {path}/inbox") == "obsolete"
    run(f"emberfs volume remove --destroy-files {path}", show=True)
    if not os.path.exists("m2/02/inbox"):
        return [f"{path} is /old/02, but /02 has been destroyed"]
    must("cd m1/old/01; emberfs volume remove --destroy-files ../../02")
    save("m1/02/inbox", b"in an ordinary directory")
    _, said = run("emberfs volume remove m1/02", show=True)
    return ["a directory with a file is reported as empty"] if "empty" in said else []


check(case)
