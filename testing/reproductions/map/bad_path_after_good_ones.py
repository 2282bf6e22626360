#!/usr/bin/env python3
"""`volume create` and `volume remove` are each given a good path, and then the path of a regular file.

Right: each command fails, and has changed nothing. The control gives the bad path first.
"""

import json

from rig import CONTROL, Dev, main, must, need, run, save


def case():
    cluster = Dev()
    cluster.volume("old")
    top = cluster.mount(1)
    save(f"{top}/file", b"")
    for verb, name in ("create", "new"), ("remove", "old"):
        paths = f"{top}/file {top}/{name}" if CONTROL else f"{top}/{name} {top}/file"
        need(run(f"emberfs volume {verb} {paths}", show=True)[0], f"{verb} has accepted a regular file")
    volumes = sorted(it["path"] for it in json.loads(must(f"emberfs volume list --json {top}")))
    return volumes == ["/", "/old"], f"the volumes are {volumes}"


main(case)
