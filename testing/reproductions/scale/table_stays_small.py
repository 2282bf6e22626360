#!/usr/bin/env python3
"""A node that is restarted after `finalize` still gives ENFILE at 65,536 open files.

flock (the default): a process holds a flock as the node is restarted, and is killed afterwards.
loss: before the upgrade, a process lost a write in a crash of the daemon, got its EIO from fsync, and exited.
  The node is restarted twice, with no program running.
Right (CHANGELOG): the limit is 262,144 "once its node has been restarted after `finalize`". Control: neither.
"""

import os
import time

import rig


def lose_a_write(cluster, path):
    writer = rig.Process(rig.LIBRARY)
    fd = writer.must(f"os.open('{path}', os.O_CREAT | os.O_RDWR)")
    for _ in range(10):
        writer.must(f"os.pwrite({fd}, b'old', 0), os.fsync({fd})"), time.sleep(0.1)
    cluster.fault("pause 1")
    writer.must(f"os.pwrite({fd}, b'new', 0)")
    cluster.fault("kill 1"), cluster.fault("start 1")
    rig.until("the volume", lambda: rig.serves(os.path.dirname(path)))
    rig.need(writer.ask(f"os.fsync({fd})") == "EIO", "no write was lost")
    writer.child.kill(), writer.child.wait()
    rig.until("a healthy cluster", lambda: cluster.is_healthy(1, "--cluster"))


def case():
    cluster = rig.Dev("--unfinalized")
    cluster.volume("v")
    here, holder = cluster.mount(1) + "/v", rig.Process()
    rig.save(f"{here}/idle", b"")
    if rig.VARIANT == "loss" and not rig.CONTROL:
        lose_a_write(cluster, f"{here}/file")
    rig.must(f"emberfs finalize {cluster.mount(1)}")
    if rig.VARIANT == "loss":
        cluster.allow_reloads(1)
    elif not rig.CONTROL:
        holder.must(f"fcntl.flock(os.open('{here}/lock', os.O_CREAT), fcntl.LOCK_EX)")
    cluster.allow_reloads(1)
    holder.child.kill(), holder.child.wait()
    openers = [rig.Process() for _ in range(10)]
    for it in openers:
        it.begin(f"(fds := []) or len([fds.append(os.open('{here}/idle', os.O_RDONLY)) for _ in range(7000)])")
    errors = set(filter(rig.failed, [it.answer(120) for it in openers]))
    rig.need(errors <= {"ENFILE"}, f"the opens gave {errors}")
    return not errors, f"{sum(it.must('len(fds)') for it in openers)} of 70000 opens succeeded"


rig.main(case)
