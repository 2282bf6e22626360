#!/usr/bin/env python3
"""Backups are scheduled each second, with `last = 3` and `daily = 30`. All three disks are lost, and `accept-loss` restarts
the volume empty. New mail is appended to a mailbox before the operator has restored the old mail.

Right (runbook): scheduled backups are refused where they "would cause" the backups of an earlier volume "to expire". And
"`prune` never removes the last good backup". So the last backup from before the loss still restores.
In the control one new message is also saved as a file of its own, and never changed.
"""

import os
import time

import rig
from plant import REPO, Plant, backups, deliver, found_below, say, schedule


def case():
    c = Plant(tail=schedule(1, "keep = { last = 3, daily = 30 }")).up()
    c.volume("v")
    v = f"{c.mount(1)}/v"
    mail = deliver(f"{v}/ada", 30)
    # A backup can fall between the last message's creation and its write, so the count of files is not enough.
    size = sum(map(len, mail.values()))
    rig.until("a backup", lambda: any(it["files"] > 30 and it["bytes"] >= size for it in backups()))
    c.stop(1, 2, 3), c.wipe(1, 2, 3)
    last = backups("/v")[-1]["id"]
    c.start(1, 2, 3), c.accept_loss(1, "v")
    rig.CONTROL and deliver(v, 1)
    for _ in range(200):
        rig.save(f"{v}/bob.lock", b"")
        with open(f"{v}/bob", "ab") as mailbox:
            mailbox.write(b"message\n")
        os.unlink(f"{v}/bob.lock")
    time.sleep(15)
    say(f"emberfs backup list /v {REPO}"), say(f"emberfs backup restore /v --at {last} --into out {REPO}")
    got = found_below("out", mail)
    return got == len(mail), f"{got} of {len(mail)} messages from before the loss can be restored"


rig.main(case, "etcd etcdctl")
