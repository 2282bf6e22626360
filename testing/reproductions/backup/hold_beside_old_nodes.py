#!/usr/bin/env python3
"""This release's `hold add` is given beside nodes that are still at protocol version 4, which ignore holds.

Right: it is refused. In the control the nodes are at version 5, and it succeeds.
"""

import os

import rig
from rig import CONTROL, must, run

OLD = f"{rig.PROJECT}/.tools/release-0.6"


def case() -> tuple[bool, str]:
    path = os.environ["PATH"]
    os.environ["PATH"] = f"{OLD}:{path}"
    cluster = rig.Dev("" if CONTROL else "--unfinalized")
    home, repo = f"{cluster.mount(1)}/ada", f"--repo {rig.WORK}/repo --key-file {rig.WORK}/key"
    must(f"mkdir {home} && emberfs backup init {repo} && emberfs backup run {home} {repo}")
    os.environ["PATH"] = path
    code, said = run(f"emberfs hold add {home} {repo}")
    return code == 0 if CONTROL else code != 0 and "ignore holds" in said, f"it gave {code}: {said}"


rig.main(case, f"{OLD}/emberfs")
