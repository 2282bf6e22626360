#!/usr/bin/env python3
"""Two clusters have one name and one repository, and are configured as `emberfs migrate` leaves them.

Right: the second is refused, and a restore gives the first one's mail. The control leaves out the second's commands.
"""

from pathlib import Path

import rig
from plant import REPO, Plant, deliver, found_below, say, schedule
from rig import must


def migrated(etcd=None):
    c = Plant(tail=schedule(), etcd=etcd, name="mail")
    for node in 1, 2, 3:
        c.enroll(node)
        config = Path(c.config(node))
        config.write_text("migrated = true\n" + config.read_text().replace("migrated = false\n", ""))
    return c.up().mount(1)


def case():
    url = "http://127.0.0.1:2479"
    urls = f"--listen-client-urls {url} --advertise-client-urls {url} --listen-peer-urls http://127.0.0.1:2480"
    rig.spawn(f"etcd --data-dir etcd2 {urls}", "etcd2")
    rig.until("the second etcd", lambda: rig.run(f"etcdctl --endpoints {url} endpoint health")[0] == 0)
    first, second = migrated(), migrated(f"--etcd {url}")
    mail = deliver(f"{first}/ada", 10)
    deliver(f"{second}/ada", 20)
    must(f"emberfs backup run {first} && emberfs backup run {first}")
    lines = [] if rig.CONTROL else [f"emberfs backup run {second}", f"emberfs erase --yes {second}/ada"]
    is_refused = all("another cluster that is named mail" in said for _, said in [say(line) for line in lines])
    say(f"emberfs backup prune --keep-last 1 {REPO} && emberfs backup restore / --into out {REPO}")
    got = found_below("out", mail)
    return is_refused and got == len(mail), f"{got} of the first cluster's {len(mail)} messages are restored"


rig.main(case, "etcd etcdctl")
