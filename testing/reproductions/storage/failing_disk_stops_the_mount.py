#!/usr/bin/env python3
"""A disk of node 1 begins to give errors. Node 1 delivers mail to a volume that node 2 leads.

VARIANT is one of:
  journal   The disk of `log_dir` fails every write.
  main      The disk of `data_dir` fails everything.
Right: mail on node 1 goes on through the other copies. Its daemon may restart, which can fail the delivery that is in
flight. So at most 5 deliveries may fail in 25 s. Each is a new process, and they begin 0.1 s apart.
The control shuts the same file system down, so that it gives `EIO` to every call at once.
"""

import time

import rig
import servers
from rig import run


def case():
    c, disk = servers.Servers(mb=300, journal_mb=16), servers.Ext4(rig.WORK + "/failing", 400)
    setting, mask = dict(journal=("log_dir", 2), main=("data_dir", 7))[rig.VARIANT or "journal"]
    c.set(1, f'{setting} = "{disk.path}/emberfs"')
    rig.need(c.start(1, 2, 3), "the nodes did not start")
    c.volume("v", primary=2, replicas="1,3")

    def deliver():
        return not run(f"dd if=/dev/urandom of={c.mount(1)}/v/{time.time_ns()} bs=9000 count=1 conv=fsync", limit=20)[0]

    rig.need(all(deliver() for _ in range(50)), "a delivery failed before the fault")
    time.sleep(6)

    disk.shut_down() if rig.CONTROL else disk.tell(f"fail {mask}")
    began, count, failures = time.time(), 0, []
    while time.time() < began + 25:
        count += 1
        deliver() or failures.append(time.time() - began)
        time.sleep(0.1)
    print(
        run("grep -E 'WARN|ERROR' node1.log | grep -v 'a blob\\|EIO:' | cut -c1-200 | tail -6")[1],
        c.status(1)[:200],
        sep="\n",
    )
    when = f", from {failures[0]:.1f} s to {failures[-1]:.1f} s after the fault" if failures else ""
    return len(failures) <= 5, f"{len(failures)} of {count} deliveries failed{when}"


rig.main(case, "etcd etcdctl cc losetup mkfs.ext4")
