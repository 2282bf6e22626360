#!/usr/bin/env python3
"""A lost home's restore in place is interrupted. The volume is then backed up, verified and pruned.

VARIANT `schedule` leaves the backups and the pruning to the nodes, which keep their last three.
Right: `prune` never removes the last good backup, and one of a half-restored directory is not good, since its restore
fails. So the home can still be restored, by the same command with --overwrite.
The control lets the first restore finish.
"""

import os
import re
import time

import rig
from rig import WORK, must, run

REPO = f"--repo {WORK}/repo --key-file {WORK}/key"
SCHEDULE = f"""
[backup]
repo = "{WORK}/repo"
key_file = "{WORK}/key"
interval_s = 3
keep = {{ last = 3, daily = 30, monthly = 0 }}
"""


def case():
    c = rig.Enrolled()
    must(f"mkdir repo && emberfs backup init {REPO}")
    for n in 1, 2, 3:
        c.enroll(n)
    for n in 1, 2, 3:
        c.config(n).write_text(c.config(n).read_text() + (SCHEDULE if rig.VARIANT else ""))
    rig.need(c.start(1, 2, 3), "the nodes did not start")
    c.volume("v")
    v, mail = f"{c.mount(1)}/v", {f"ada/cur/{k}": os.urandom(20_000) for k in range(200)}
    os.makedirs(f"{v}/ada/cur")
    for name, data in mail.items():
        rig.save(f"{v}/{name}", data)
    whole = re.search(r'"id":"(.*?)"', must(f"emberfs backup run --json {v} {REPO}"))[1]
    must(f"rm -r {v}/ada && emberfs volume set {v} --quota-files 10")
    rig.until("the removed files to stop counting", lambda: run(f"touch {v}/probe")[0] == 0)

    # A quota stops the restore part of the way, as a kill or a reboot would.
    restore = f"emberfs backup restore /v/ada --into {v}/ada {REPO} --at {whole}"
    must(f"emberfs volume set {v} --quota-files {'off' if rig.CONTROL else 50}")
    rig.need(bool(run(restore)[0]) != rig.CONTROL, "the first restore did not end as planned")
    rig.need(rig.CONTROL or os.path.exists(f"{v}/ada/EMBERFS-RESTORE-INCOMPLETE"), "there is no marker")
    must(f"emberfs volume set {v} --quota-files off")

    if rig.VARIANT:
        time.sleep(20)
    else:
        run(f"emberfs backup run {v} {REPO} && emberfs backup prune /v --keep-last 1 {REPO}", show=True)
    verified = run(f"emberfs backup verify /v {REPO}", show=True)[0]
    newest = run(f"emberfs backup restore /v/ada --into out {REPO}", show=True)[0]
    rig.CONTROL or run(f"{restore} --overwrite", show=True)
    back = sum(rig.contents(f"{v}/{name}") == data for name, data in mail.items())
    return back == len(mail), f"verify exits with {verified}, a restore with {newest}, and {back} of 200 messages are back"


rig.main(case, "etcd etcdctl")
