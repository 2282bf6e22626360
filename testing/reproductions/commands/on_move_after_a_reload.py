#!/usr/bin/env python3
"""An `on_move` command hangs, and the node is reloaded.

Right (mail.md): "One command runs at a time, for at most 30 s." The control does not reload.
"""

import time

import rig
from rig import WORK, must


def case() -> tuple[bool, str]:
    c = rig.Enrolled()
    [c.enroll(n) for n in (1, 2, 3)]
    with open("hook", "w") as file:
        file.write(f"#!/bin/sh\necho $$ >>{WORK}/hooks\nexec sleep 100\n")
    must("chmod +x hook && touch hooks")
    c.config(1).write_text(c.config(1).read_text().replace("on_move = []", f'on_move = ["{WORK}/hook"]'))
    nodes = {n: rig.spawn(f"emberfs node --config {c.config(n)}", f"node{n}") for n in (1, 2, 3)}
    rig.until("a healthy cluster", lambda: c.is_healthy(1, "--cluster") and rig.contents("hooks"))

    def running() -> list[str]:
        states = {pid: rig.contents(f"/proc/{pid}/stat") for pid in open("hooks").read().split()}
        return [pid for pid, it in states.items() if it and b") Z" not in it]

    began, first, most = time.monotonic(), running()[0], 1
    if not rig.CONTROL:
        must(f"pkill -TERM --parent {nodes[1].pid}")  # The unit's ExecReload.
    while time.monotonic() - began < 36:
        most = max(most, len(running()))
        time.sleep(0.2)
    lives = first in running()
    return most == 1 and not lives, f"{most} commands ran at once; after 36 s the first {'still runs' if lives else 'has ended'}"


rig.main(case, "etcd etcdctl pkill")
