#!/usr/bin/env python3
"""A restore of a home in place stalls in the middle of a large file. The operator does what the marker says: the same
command with `--overwrite`. That ends with exit code 0, and new mail is appended to the file. The first command then fails.

Right (docs/backup.md): "A restore is whole, or says that it is not", and a confirmed write is never lost.
So the file is still there, with the new mail. In the control the first command is killed before the second begins.
"""

import os
import threading

import rig
import s3
from plant import Plant, deliver
from rig import must


def case():
    store, c, gate, waits = s3.Store(), Plant().up(), threading.Event(), threading.Event()
    c.volume("v")
    home = f"{c.mount(1)}/v/ada"
    old = deliver(home, 1, "inbox", 10 << 20)["inbox0"]
    must(f"emberfs backup init {store.repo} && emberfs backup run {home} {store.repo} && rm -r {home}")

    def stall(method, key, _):
        if key.startswith("data/") and os.path.isdir(home) and set(os.listdir(home)) - {"EMBERFS-RESTORE-INCOMPLETE"}:
            waits.set(), gate.wait(25)
            return 403, s3.error("ExpiredToken")

    store.intercept, line = stall, f"emberfs backup restore /v/ada --into {home} {store.repo}"
    first = rig.spawn(line, "first")
    rig.need(waits.wait(20), "the first restore has not stalled")
    store.intercept = lambda *_: None
    rig.CONTROL and (first.kill(), first.wait())
    code, _ = rig.run(f"{line} --overwrite", limit=20, show=True)
    if code:
        return True, "the second restore did not run beside the first"
    with open(f"{c.mount(2)}/v/ada/inbox0", "ab") as inbox:
        inbox.write(b"new mail"), inbox.flush(), os.fsync(inbox.fileno())
    gate.set(), first.wait(60)
    return rig.contents(
        f"{home}/inbox0"
    ) == old + b"new mail", f"after a restore that ended with 0, the home holds {os.listdir(home)}"


rig.main(case, "etcd etcdctl")
