#!/usr/bin/env python3
"""Node 3 has two slow disks. One fails its writes for a moment, so its ext4 refuses all changes from then on.

VARIANT is one of:
  drain     The operator runs `emberfs disk drain` on it. Right: that succeeds within 40 s.
  rebuild   Node 3 must take a new copy of an aged volume. Its other slow disk and its main disk both have room.
            Right: `emberfs node drain 4` succeeds within 40 s.
The control makes the same disk read-only with `mount -o remount,ro`.
"""

import os
import time

import rig
import servers
from rig import must, run


def case():
    c = servers.Servers(4, mb=300, journal_mb=16)
    rig.need(c.start(*c.nodes), "the nodes did not start")
    is_drain = rig.VARIANT != "rebuild"
    c.volume("v", replicas="2,3" if is_drain else "2,4")

    def add(n, disk):
        return must(f"emberfs disk add {disk.path} --mount {c.mount(n)}")

    failing = servers.Ext4(rig.WORK + "/failing", 1000)
    for k in range(100):
        rig.save(f"{c.mount(1)}/v/{k}", os.urandom(100_000))
    for n in c.nodes:
        add(n, failing if n == 3 else servers.Tmpfs(f"{rig.WORK}/slow{n}", 800))
        must(f"emberfs disk age {c.mount(n)}")
    add(3, servers.Tmpfs(rig.WORK + "/slow3", 800))

    if rig.CONTROL:
        must(f"mount -o remount,ro {failing.path}")
    else:
        failing.tell("fail 2"), run(f"touch {failing.path} && sync {failing.path}"), failing.tell("fail 0")
    rig.until("a read-only file system", lambda: "Read-only" in run(f"touch {failing.path}/x")[1], 10)
    time.sleep(3)

    order = f"disk drain {failing.path} --mount {c.mount(3)}" if is_drain else f"node drain 4 {c.mount(1)}"
    began = time.time()
    code, _ = run("emberfs " + order, limit=40, show=True)
    took = time.time() - began
    print(
        must(f"grep 'failing ' /proc/mounts; emberfs disk list {c.mount(3)}"),
        c.status(3)[:200],
        c.complaints(3, 2),
        sep="\n",
    )
    return not code, f"`emberfs {order[:10]}` has {'not ' if code else ''}succeeded after {took:.0f} s"


rig.main(case, "etcd etcdctl cc losetup mkfs.ext4")
