#!/usr/bin/env python3
"""The server that takes a volume's backups restarts with a late date, and mail is then deleted. The repository is a directory.

VARIANT `hours` and `minutes`: the date is two hours or ten minutes late, and `backup run` follows the deletion.
VARIANT `schedule`: it is two hours late, and the schedule takes the next backups.

Right (docs/backup.md): `restore` uses the "newest backup that is no later than TIME", so a restore as of
a time before the deletion has the mail. The schedule keeps its interval. The control restarts with the right date.
"""

import time
from pathlib import Path

import rig
from plant import REPO, Plant, backups, deliver, found_below, say, schedule
from rig import must

INTERVAL = 10


def restart_late(c, node, seconds):
    must(f"cc -shared -fPIC -DSKEW=-{seconds} -o skew.so {Path(__file__).resolve().parents[1]}/mail/skew.c")
    c.stop(node)
    c.nodes[node] = rig.spawn(f"env LD_PRELOAD={rig.WORK}/skew.so emberfs node --config {c.config(node)}", "late")
    rig.until("the copy", lambda: rig.run(f"emberfs ok-to-stop 1 {c.mount(1)}")[0] == 0, 60)


def await_backup():
    last = backups("/v")[-1]["id"]
    rig.until("a scheduled backup", lambda: backups("/v")[-1]["id"] != last, 60)


def case():
    is_scheduled = rig.VARIANT == "schedule"
    c = Plant(tail=schedule(INTERVAL * is_scheduled)).up()
    c.volume("v")
    c.healthy()
    home = f"{c.mount(1)}/v/ada"
    mail = deliver(home, 30)
    must(f"emberfs backup run {home}")
    restart_late(c, backups("/v")[-1]["node"], 0 if rig.CONTROL else 600 if rig.VARIANT == "minutes" else 7200)
    before = time.time()
    time.sleep(2)
    must(f"rm {home}/*")
    is_hasty = False
    if is_scheduled:
        await_backup()
        began, count = time.monotonic(), len(backups("/v"))
        time.sleep(INTERVAL)
        is_hasty = len(backups("/v")) - count > 2 + (time.monotonic() - began) / INTERVAL
    else:
        must(f"emberfs backup run {home}")
    say(f"emberfs backup list /v {REPO}")
    say(f"emberfs backup restore /v/ada --at @{before:.3f} --into out {REPO}")
    got = found_below("out", mail)
    return (
        got == len(mail) and not is_hasty,
        f"{got} of {len(mail)} messages as of 2 s before their deletion{', and too many backups' * is_hasty}",
    )


rig.main(case, "etcd etcdctl cc")
