#!/usr/bin/env python3
"""A main disk fails its writes for a moment, and its ext4 becomes read-only. The disk loses nothing.

The operator repairs it beside the running node: `umount`, `e2fsck` (which is given 4 s), and `mount`. They go on only when
`status --cluster` says that all is healthy, and restart the node if it does not. Then more mail is confirmed.

VARIANT is one of:
  each   This happens to each server in turn. In the end the cluster is stopped in good order, and started.
  one    It happens to node 3 alone. Node 2 is down while the last mail arrives. Then the others are stopped, and node 1
         gets an empty disk.
Right: no node makes a journal beneath its disk, and every confirmed message is read back.
The control stops the node before the `umount`, and starts it after the `mount`.
"""

import os
import shutil
import time

import rig
import servers
from rig import run


def disk_on_root(path, mb):
    servers.Tmpfs(path, mb)  # This stands for the server's root file system.
    return servers.Ext4(path, mb)


def case():
    c, mail = servers.Servers(disk=disk_on_root, mb=400, journal_mb=16), {}
    beneath = []
    rig.need(c.start(1, 2, 3), "the nodes did not start")
    c.volume("v")

    def is_healthy():
        return c.is_healthy(1, "--cluster")

    def deliver():
        for _ in range(100):
            name, data = f"{c.mount(1)}/v/{len(mail)}", os.urandom(4000)
            rig.save(name, data)
            mail[name] = data

    def fail_and_repair(n):
        disk = c.disks[n]
        disk.tell("fail 2"), run(f"touch {disk.path} && sync {disk.path}")
        rig.serves(c.mount(n % 3 + 1) + "/v")
        rig.until("the node to notice", lambda: "without its copies" in c.status(n), 30)
        disk.tell("fail 0")
        rig.CONTROL and c.stop(n)
        disk.detach()
        rig.need(run(f"e2fsck -fp {disk.device}")[0] in (0, 1), "e2fsck has failed")
        time.sleep(4)
        print(f"beneath node {n}'s mount point:", run(f"ls {c.data(n)} | xargs")[1])
        os.path.exists(f"{c.data(n)}/log/journal") and beneath.append(n)
        disk.attach()
        rig.CONTROL and c.start(n)
        time.sleep(2)
        if not rig.eventually(is_healthy, 10):
            print(f"node {n} is restarted")
            c.stop(n), c.start(n), rig.until("a healthy cluster", is_healthy)

    for _ in range(150):  # The stores have had some use, so the numbers of their files are not those of a new store.
        rig.save(c.mount(1) + "/v/past", os.urandom(1_000_000)), os.unlink(c.mount(1) + "/v/past")
    deliver(), time.sleep(8)
    for n in [3] if rig.VARIANT == "one" else c.nodes:
        fail_and_repair(n)
    rig.VARIANT == "one" and c.stop(2)
    deliver()
    print("before the stop:", c.status(3, "" if rig.VARIANT == "one" else "--cluster")[:100])
    [process.terminate() for process in c.processes.values()]
    [process.wait(30) for process in c.processes.values()]
    rig.VARIANT == "one" and shutil.rmtree(c.data(1))
    c.start(1, 2, 3, limit=20)
    print("after the start:", c.status(1, "--cluster")[:400])

    wrong = []
    for name, data in mail.items():
        try:
            open(name, "rb").read() == data or wrong.append("other bytes")
        except OSError as error:
            wrong.append(error.strerror)
    lost = f"{len(wrong)} of {len(mail)} confirmed messages are lost {sorted(set(wrong))}"
    return not wrong and not beneath, f"{lost}; nodes with a journal beneath their disk: {beneath}"


rig.main(case, "etcd etcdctl cc losetup mkfs.ext4 e2fsck")
