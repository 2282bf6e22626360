#!/usr/bin/env python3
"""`emberfs --remote cluster status --cluster`, as deploy.md prints it, while every node is dead.

VARIANT `map`: etcd is dead too. Right (runbook): exit code 2 or 3. Code 1 means "Degraded. All mail can be read".
The control kills only two of the three nodes, and gets 2. A script that runs the command locally stands in for ssh.
"""

import os
import time

import rig
from rig import WORK, must


def case() -> tuple[bool, str]:
    etcd = rig.start_etcd("etcd", "http")
    c = rig.Enrolled("--etcd http://127.0.0.1:2379")
    [c.enroll(n) for n in (1, 2, 3)]
    nodes = {n: rig.spawn(f"emberfs node --config {c.config(n)}", f"node{n}") for n in (1, 2, 3)}
    with open("ssh", "w") as file:
        file.write('#!/bin/bash\nshift 2\nexec bash -c "$*"\n')
    must("chmod +x ssh")
    os.environ["EMBERFS_SSH"] = f"{WORK}/ssh"
    line = f"emberfs --remote cluster status --cluster {c.mount(1)}"
    rig.until("a healthy cluster", lambda: rig.run(line)[0] == 0)
    for n in (2, 3) if rig.CONTROL else (1, 2, 3):
        nodes[n].kill(), rig.run(f"kill -9 $(cat pid{n})")
    if rig.VARIANT == "map" and not rig.CONTROL:
        etcd.kill()
    time.sleep(5)
    code, said = rig.run(line)
    return code in (2, 3), f"exit code {code}: {' '.join(said.split())[:120]}"


rig.main(case, "etcd etcdctl")
