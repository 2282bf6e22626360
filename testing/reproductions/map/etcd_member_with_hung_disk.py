#!/usr/bin/env python3
"""The disk of one of three members of etcd hangs. A node that watches on it never hears of the map again.

Right: etcd has a majority and takes writes, so every node follows the map. Node 4 holds no copy. Within 45 s, it
reads a file that was synced in a new volume.
The fault: strace holds up the fsync and fdatasync of the member on which node 4 watches.
The control stops that member whole, with SIGSTOP, so that it answers no pings either.
"""

import os
import re
import signal
import time
import urllib.request

import etcds
import rig

PATIENCE_S = 45
URLS = etcds.urls(3)


def watches():
    metrics = [urllib.request.urlopen(url + "/metrics", timeout=3).read().decode() for url in URLS]
    return [int(re.search(r"(?m)^etcd_debugging_mvcc_watch_stream_total (\d+)", it)[1]) for it in metrics]


def start(cluster, node):
    """Returns the index of the member on which the node watches."""
    first, text, before = f":{2370 + min(node, 3)}", cluster.config(node).read_text(), watches()
    cluster.config(node).write_text(text.replace(":2371", ":X").replace(first, ":2371").replace(":X", first))
    rig.spawn(f"emberfs node --config {cluster.config(node)}", f"node{node}")
    rig.until("the node's watch", lambda: sum(watches()) > sum(before))
    return [now > then for now, then in zip(watches(), before, strict=False)].index(True)


def read(path):
    try:
        return open(path).read()
    except OSError as error:
        return os.strerror(error.errno)


def case():
    members = etcds.start(URLS)
    cluster = rig.Enrolled("--etcd " + ",".join(URLS))
    for node in (1, 2, 3):
        cluster.enroll(node)
    cluster.enroll(4, "--address 127.0.0.1:7404 --rack d")
    member_of = {node: start(cluster, node) for node in (1, 2, 3, 4)}
    rig.until("a healthy cluster", lambda: cluster.is_healthy(1, "--cluster"))
    cluster.volume("old")
    rig.until("node 4", lambda: rig.run(f"ls {cluster.mount(4)}/old")[0] == 0)
    bad = member_of[4]
    others = [node for node in member_of if member_of[node] != bad]
    rig.need(others, "all nodes watch on one member")
    if rig.CONTROL:
        members[bad].send_signal(signal.SIGSTOP)
    else:
        rig.spawn(
            "strace -f -qq -o /dev/null -e trace=fdatasync,fsync "
            f"-e inject=fdatasync,fsync:delay_enter=170s -p {members[bad].pid}",
            "strace",
        )
    time.sleep(1)
    rig.until("the other two members", lambda: etcds.takes_writes(URLS[bad - 1]))
    time.sleep(3)

    replicas = ",".join(str(node) for node in (1, 2, 3) if node != others[0])
    rig.must(f"emberfs volume create --replicas {replicas} {cluster.mount(others[0])}/new", show=True)
    rig.save(f"{cluster.mount(others[0])}/new/message", b"mail")
    path, began = f"{cluster.mount(4)}/new/message", time.monotonic()
    if rig.eventually(lambda: read(path) == "mail", PATIENCE_S):
        return True, f"node 4 reads the synced file after {time.monotonic() - began:.1f} s"
    said = [
        rig.run(f"emberfs {words}")[0]
        for words in (
            f"status {cluster.mount(4)}",
            f"status --cluster {cluster.mount(4)}",
            f"doctor --config {cluster.config(4)}",
        )
    ]
    return (
        False,
        f'after {PATIENCE_S} s, node 4 gives "{read(path)}"; status, status --cluster and doctor exit with {said}',
    )


rig.main(case, "etcd etcdctl strace")
