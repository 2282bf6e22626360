#!/usr/bin/env python3
"""A node of a cluster that 0.2 founded starts on the disk of another such cluster of the same name. Neither has been finalized.

A third argument names the programs of release 0.2, which then found both clusters and write the disk.
"""
from rig import *


def found(name):
    """Without an id, a key and a first version, the files and the map are those of a cluster of 0.2."""
    etcd = Etcd(f"etcd-{name}", 2379 if name == "first" else 2389)
    cluster = Cluster(etcd, dir=name)
    for key in must(f"{etcd.ctl} get --prefix --keys-only /emberfs").split():
        if '"seal"' in must(f"{etcd.ctl} get {key}"):
            entry = {field: it for field, it in etcd.get(key).items() if field not in ("cluster", "seal")}
            etcd.put(key, {**entry, "version": 1})
    must(f"sed -i -E '/^(cluster_id|seal_key|first_version) =/d' {name}/node/*/config.toml")
    return cluster


def case():
    path = os.environ["PATH"]
    os.environ["PATH"] = ":".join([*sys.argv[3:], path])
    first, second = found("first"), found("second")
    first.start(), first.wait_healthy()
    save("m1/message", b"mail")
    first.stop()

    os.environ["PATH"] = path
    second.start(1)
    is_refused = eventually(lambda: "under another authority" in open("log1").read(), 20)
    second.kill(1)
    if not is_refused:
        return ["the second cluster's node has started on the first cluster's disk"]
    first.start(), first.wait_healthy()
    return [] if open("m1/message", "rb").read() == b"mail" else ["the first cluster has lost its mail"]


main(case)
