#!/usr/bin/env python3
"""Backups are scheduled with the default interval, and a bit flips in a pack of the newest one.
`verify`: `backup verify` finds that, on one of the cluster's servers.
`second`: the nodes' own check finds it, after a quick backup. Another pack has been damaged and replaced just before.

Right: "If the check or `verify` finds damage, the schedule at once takes a backup that uploads that data
again". So within a minute the newest backup restores.
In the control it is the first damage, and the check finds it.
"""

import glob
import os
import time

import rig
from plant import REPO, Plant, backups, deliver, found_below, schedule
from rig import CONTROL, VARIANT, WORK, must, run, say

WAIT_S = 60


def case():
    c = Plant(tail=schedule(3600)).up()
    c.volume("v")
    v, mail = f"{c.mount(1)}/v", {}
    rig.until("the first scheduled backup", lambda: run(f"emberfs backup list /v {REPO}")[0] == 0 and backups("/v"))

    def damage(tag):
        mail.update(deliver(f"{v}/ada", 30, tag, size=100_000))
        last = c.back_up("/v")["id"]
        time.sleep(3)
        with open(max(glob.glob(f"{WORK}/repo/data/**/{last}_*", recursive=True), key=os.path.getsize), "r+b") as pack:
            os.pwrite(pack.fileno(), bytes([os.pread(pack.fileno(), 1, 5000)[0] ^ 1]), 5000)

    def restores():
        time.sleep(1)
        must("rm -rf out")
        return run(f"emberfs backup restore /v --into out {REPO}")[0] == 0 and found_below("out", mail) == len(mail)

    if VARIANT == "second" and not CONTROL:
        damage("first")
        must(f"emberfs backup run --quick {v}")
        rig.until("the repair of the first damage", restores, 20)
    damage("m")
    if VARIANT == "verify" and not CONTROL:
        code, text = say(f"emberfs backup verify /v --config {c.config(1)}")
        rig.need(code and "damaged" in text and "could not be recorded" not in text, "verify has not found the damage")
    else:
        must(f"emberfs backup run --quick {v}")

    began = time.monotonic()
    is_mended = rig.eventually(restores, WAIT_S)
    took = time.monotonic() - began
    say(f"emberfs backup list /v {REPO}")
    healthy = sum(c.is_healthy(node) for node in (1, 2, 3))
    state = "restores" if is_mended else "is still damaged"
    return is_mended, f"after {took:.0f} s the newest backup {state}, and {healthy} of 3 nodes say that they are healthy"


rig.main(case, "etcd etcdctl")
