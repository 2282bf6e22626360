#!/usr/bin/env python3
"""ST1 again, for disks that `config.disks.json` does not cover. It belongs in `storage`.

Each node in turn restarts while one of its disks is not mounted. If it refuses to start, or is not healthy, the operator
mounts the disk and starts it again. More mail is confirmed. Then all nodes are killed, as in a power cut, and start with all their disks.

VARIANT says what that disk is:
  journal  The journal's disk is mounted on `data_dir/log`, and `log_dir` is not set.
  stacked  It is mounted on `data_dir`, over another file system with the same mount point, as in the case ST1.
Right: every confirmed message is read back, or the cluster says that something is wrong.
In the control the disk is the only mount on `data_dir`.
"""

import os
import time

import rig
import servers
from rig import must


def case():
    c, mail = servers.Servers(disk=lambda path, _: os.makedirs(f"{path}/data"), journal_mb=16), {}
    below = "/log" * (rig.VARIANT == "journal" and not rig.CONTROL)

    def attach(n):
        os.makedirs(place := c.data(n) + below, exist_ok=True)
        os.path.samefile(place, f"real{n}") or must(f"mount --bind real{n} {place}")

    def deliver():
        for _ in range(100):
            name, data = f"{c.mount(1)}/v/{len(mail)}", os.urandom(4000)
            rig.save(name, data)
            mail[name] = data

    def is_healthy():
        return c.is_healthy(1, "--cluster")

    for n in c.nodes:
        rig.VARIANT == "stacked" and not rig.CONTROL and servers.Tmpfs(c.data(n), 300)
        servers.Tmpfs(f"real{n}", 300), attach(n)
    rig.need(c.start(1, 2, 3), "the nodes did not start")
    c.volume("v"), deliver()
    for n in c.nodes:
        c.stop(n), must(f"umount {c.data(n)}{below}")
        print(f"node {n} is healthy without its disk:", has_started := c.start(n, limit=10))
        if not has_started:
            c.stop(n), attach(n), c.start(n)
        rig.until("a healthy cluster", is_healthy)
    deliver()
    c.crash(1, 2, 3)
    [attach(n) for n in c.nodes]
    c.start(1, 2, 3, limit=20), time.sleep(2)
    print("after the start:", c.status(1, "--cluster")[:400])
    is_well = is_healthy()
    lost = sum(rig.contents(name) != data for name, data in mail.items())
    return not (lost and is_well), f"{lost} of {len(mail)} confirmed messages are missing; status says healthy: {is_well}"


rig.main(case, "etcd etcdctl")
