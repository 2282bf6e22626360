#!/usr/bin/env python3
"""etcd is restored from a snapshot while a client is off. Then the operator runs `emberfs confirm-map`.

Right: it succeeds, since only `finalize` and `volume remove` need a client.
Control: the client is up.
"""

import rig
from rig import must, run


def case():
    etcd = rig.start_etcd("etcd", "http")
    cluster = rig.Enrolled("--etcd http://127.0.0.1:2379")
    for node in 1, 2, 3:
        cluster.enroll(node)
    rig.need(cluster.start(1, 2, 3), "the servers do not start")
    cluster.enroll(4, "--address 127.0.0.1:7404 --client")
    client = rig.spawn(f"emberfs node --config {cluster.config(4)}", "node4")
    rig.until("the client", lambda: cluster.is_healthy(4) and rig.serves(cluster.mount(4)))
    must("etcdctl snapshot save map.db")
    if not rig.CONTROL:
        client.terminate(), client.wait()
    etcd.kill(), etcd.wait()
    peer = "http://127.0.0.1:2380"
    must(
        "rm -r etcd && etcdctl snapshot restore map.db --data-dir etcd --initial-cluster-token restored "
        f"--initial-cluster default={peer} --initial-advertise-peer-urls {peer}"
    )
    rig.start_etcd("etcd", "http")
    confirm = f"emberfs confirm-map {cluster.mount(1)}"
    rig.eventually(lambda: run(confirm)[0] == 0, 20)
    code, said = run(confirm)
    return code == 0, f"exit {code}: {said}"


rig.main(case, "etcd etcdctl")
