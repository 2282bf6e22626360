#!/usr/bin/env python3
"""A node that joined a finalized cluster which 0.2 founded was at version 1 until it was used. `volume remove` there left the volume alive.

With `idle` as a third argument, the node must learn the version although nothing uses it.
"""
import os
import sys
import time

from operated import Etcd, Operated, check
from rig import eventually, must, run, save


def case():
    cluster = Operated(Etcd())
    # Release 0.2 wrote no first version.
    must("sed -i '/^first_version =/d' cluster/cluster.toml cluster/node/*/config.toml")
    cluster.start(), cluster.wait_healthy()
    must("emberfs finalize m1; emberfs volume create m1/a")
    save("m1/a/message", b"mail")
    cluster.enroll(4, "--address 127.0.0.1:7404")
    cluster.start(4), cluster.wait_healthy()
    if "idle" in sys.argv[3:]:
        has_learned = eventually(lambda: "version = 5" not in open("data4/identity.toml").read(), 20)
        return [] if has_learned else ["node 4 stays at version 5"]
    code, _ = run("emberfs volume remove --destroy-files m4/a", limit=30, show=True)
    time.sleep(5)
    faults = [f"the command gave {code}"] if code else []
    return faults + [f"node {n} still has the message" for n in (1, 2, 3, 4) if os.path.exists(f"m{n}/a/message")]


check(case)
