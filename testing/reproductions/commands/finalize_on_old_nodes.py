#!/usr/bin/env python3
"""The next release's `finalize` succeeds while every node still runs this one, as when a package is installed but not reloaded.

The next release is the stand-in that `make next` builds.
Right: the command is refused, or the cluster's protocol version rises. The control reloads the nodes first.
"""

import os
import re

import rig
from fleet import Fleet, say

NEXT = f"{rig.BINARIES}/../next/debug"


def version(said):
    return int(re.search(r"protocol version (\d+)", said)[1])


def case():
    rig.need(os.path.exists(f"{NEXT}/emberfs"), "the next release is missing: run `make next`")
    fleet = Fleet()
    old = version(rig.must("package1/emberfs finalize m1"))
    for node in 1, 2, 3:
        fleet.install(node, NEXT)
        if rig.CONTROL:
            fleet.reload(node), fleet.healthy(node)
    code, said = say("package1/emberfs finalize m1")
    is_right = version(said) > old if code == 0 else not rig.CONTROL
    return is_right, f"finalize exits with {code}: {said}"


rig.main(case, "etcd etcdctl")
