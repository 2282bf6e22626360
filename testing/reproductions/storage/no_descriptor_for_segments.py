#!/usr/bin/env python3
"""After a restart, no daemon can open a further file for 3 s. Meanwhile one message is read, and another is written.

Right: no sound blob is taken for a damaged one, and afterwards every disk has its ballast. The control has no shortage.
"""

import os
import resource
import time

import rig
from servers import Servers


def case() -> list[str]:
    cluster, body = Servers(journal_mb=16), os.urandom(300_000)
    rig.need(cluster.start(*cluster.nodes, limit=60), "the nodes do not start")
    cluster.volume("v")
    top = f"{cluster.mount(1)}/v"
    rig.save(f"{top}/old", body)
    for n in cluster.nodes:
        cluster.stop(n)
    rig.need(cluster.start(*cluster.nodes, limit=60), "the nodes do not start again")
    rig.until("a healthy cluster", lambda: cluster.is_healthy(1, "--cluster"))
    reader, writer = rig.Process(), rig.Process()
    reader.must(f"(file := os.open('{top}/old', os.O_RDONLY))")
    writer.must(f"(file := os.open('{top}/new', os.O_WRONLY | os.O_CREAT))")
    daemons = [] if rig.CONTROL else [cluster.daemon(n) for n in cluster.nodes]
    limits = {pid: resource.prlimit(pid, resource.RLIMIT_NOFILE) for pid in daemons}
    for pid, (_, hard) in limits.items():
        resource.prlimit(pid, resource.RLIMIT_NOFILE, (3, hard))
    writer.ask("os.write(file, bytes(6 << 20)), os.fsync(file)", 1)
    reader.begin("len(os.read(file, 1 << 20))")
    time.sleep(3)
    for pid, limit in limits.items():
        resource.prlimit(pid, resource.RLIMIT_NOFILE, limit)
    reader.answer(60)
    rig.until("a healthy cluster", lambda: cluster.is_healthy(1, "--cluster"), 60)
    has_ballasts = rig.eventually(lambda: all(os.path.exists(f"{cluster.data(n)}/store/ballast") for n in cluster.nodes), 20)
    faults = {
        "a sound blob counted as damaged": rig.run("grep 'cannot read a blob' node?.log")[0] == 0,
        "a disk is left without its ballast": not has_ballasts,
        "the old message has changed": rig.contents(f"{top}/old") != body,
    }
    return [fault for fault, is_found in faults.items() if is_found]


rig.check(case, tools="etcd etcdctl")
