#!/usr/bin/env python3
"""After `accept-loss` on the root volume, a restore leaves out the healthy volumes below it, and succeeds.

With `control` as a third argument, only one disk is lost. With `new`, no loss is accepted: the root volume had no backup, and
a new cluster's schedule gives it one.
"""
import os
import sys
import time

from operated import Etcd, Operated, check
from rig import must, run, save, until


def case():
    here, repo = os.getcwd(), "--repo repo --key-file key"
    must(f"emberfs backup init {repo}")
    cluster = Operated(Etcd(), 5)
    cluster.start()
    cluster.wait_healthy()
    must("mkdir m1/mail; emberfs volume create m1/mail/a --primary 3 --replicas 4,5")
    save("m1/mail/a/message", b"mail")
    faults = []
    if "new" in sys.argv[3:]:
        must(f"emberfs backup run {repo} m1/mail/a")
        cluster.stop()
        must("rm -rf data? run?")
        cluster = Operated(Etcd("new-etcd", 3379), dir="new", extra=f'\n[backup]\nrepo = "{here}/repo"\nkey_file = "{here}/key"\n')
        must("emberfs backup prune --take-over --config new/node/1/config.toml")
        cluster.start()
        cluster.wait_healthy()
        time.sleep(8)
    else:
        lost = [1] if "control" in sys.argv[3:] else [1, 2, 3]
        cluster.stop(*lost)
        must("rm -rf " + " ".join(f"data{n}" for n in lost))
        cluster.start(*lost)
        if len(lost) > 1:
            until("the loss", lambda: run("emberfs accept-loss m1 --yes")[0] == 0)
        cluster.wait_healthy()
        must("cat m4/mail/a/message")
        if "message" not in run("find m4", show=True)[1] or run("ls m4/mail", show=True)[0]:
            faults.append("status says healthy, but no listing leads to /mail/a, whose file can be read")
        must(f"emberfs backup run {repo} m1/mail/a && emberfs backup run {repo} m1 && emberfs backup verify {repo}")
    code, _ = run(f"emberfs backup restore / --into out {repo}", show=True)
    if code == 0 and not os.path.exists("out/mail/a/message"):
        faults.append("the restore of / succeeds without the volume /mail/a, which was never removed")
    return faults


check(case)
