#!/usr/bin/env python3
"""`emberfs disk drain` must not succeed while the node still needs the disk.

VARIANT is one of:
  main   The main disk becomes read-only during the drain, and the daemon restarts without its copies.
  crash  The slow disk is read-only. The daemon is killed just after the drain has returned.
Right: the command fails, or waits, or the node can do without the disk once the command has succeeded.
To see that, the other nodes are paused while the node comes back, so that it cannot fetch the mail from them.
The control has the same kill, but both disks stay writable.
"""

import json
import os
import signal
import subprocess
import time

import rig
from rig import must, run


def case():
    c = rig.Enrolled()
    for n in (1, 2, 3):
        c.enroll(n)
    rig.need(c.start(1, 2, 3), "the nodes did not start")
    c.volume("v")
    is_main = rig.VARIANT != "crash"
    for k in range(150 if is_main else 6):
        rig.save(f"{c.mount(1)}/v/{k}", os.urandom(1_000_000))
    old, new, data, mount = f"{rig.WORK}/old", f"{rig.WORK}/new", f"{rig.WORK}/data1", c.mount(1)

    def add(disk):
        return must(f"mkdir {disk} && mount -t tmpfs -o size=8g disk {disk} && emberfs disk add {disk} --mount {mount}")

    def disks():
        return json.loads(must(f"emberfs disk list --json {mount}"))

    def pid(n):
        return int(open(f"{rig.WORK}/pid{n}").read())

    def held():
        return sum(it["content_bytes"] for it in disks() if it["id"] == label)

    add(old)
    must(f"emberfs disk age {mount}")
    add(new)
    label = next(it["id"] for it in disks() if it["dir"] == old)
    if not is_main and not rig.CONTROL:
        must(f"mount -o remount,ro {old}")
    time.sleep(5)
    rig.need(total := held(), "nothing has aged")

    drain = rig.spawn(f"emberfs disk drain {old} --mount {mount}", "drain")
    if is_main:
        rig.until("the drain", lambda: any(it["is_draining"] for it in disks()), 10)
        rig.CONTROL or must(f"mount --bind -o ro {data} {data}")
        rig.need(drain.poll() is None, "the drain was too quick")
        os.kill(pid(1), signal.SIGKILL)
    try:
        if drain.wait(20):
            return True, "the drain failed: " + " ".join(open("drain.log").read().split())[-150:]
    except subprocess.TimeoutExpired:
        return True, "the drain waits"
    if not is_main:
        os.kill(pid(1), signal.SIGKILL)
    for n in (2, 3):
        supervisor = int(open(f"/proc/{pid(n)}/stat").read().rsplit(")")[-1].split()[1])
        os.kill(supervisor, signal.SIGSTOP), os.kill(pid(n), signal.SIGSTOP)
    rig.until("the disk's release", lambda: not run(f"umount {old}")[0], 10)
    if is_main and not rig.CONTROL:
        must(f"umount -l {data}")
    time.sleep(1)
    rig.until(
        "the node's copies",
        lambda: (it := run(f"emberfs status {mount}"))[0] != 3 and "without its copies" not in it[1],
        30,
    )
    run(f"emberfs disk list {mount}", show=True)
    return not held(), f"the drain succeeded, and the node needs {held()} of {total} bytes from the removed disk"


rig.main(case, "etcd etcdctl")
