#!/usr/bin/env python3
"""A node of a cluster that 0.2 founded starts on the disk of another such cluster of the same name. Neither has been migrated.

Right: neither the node nor its migration takes the disk, and the first cluster has its mail once it is migrated.
"""
from operated import Etcd, Operated, check
from rig import eventually, must, run, save


def strip(etcd, name):
    """Without an id, a key and a first version, the files and the map are those of a cluster of 0.2."""
    for key in must(f"{etcd.ctl} get --prefix --keys-only /emberfs").split():
        if '"seal"' in must(f"{etcd.ctl} get {key}"):
            entry = {field: it for field, it in etcd.get(key).items() if field not in ("cluster", "seal")}
            etcd.put(key, {**entry, "version": 1})
    must(f"sed -i -E '/^(cluster_id|seal_key|first_version) =/d' {name}/cluster.toml {name}/node/*/config.toml")


def apply(name, node):
    return f"emberfs migrate --apply {name}/migration.json --config {name}/node/{node}/config.toml"


def case():
    etcds = {"first": Etcd("etcd-first", 2379), "second": Etcd("etcd-second", 2389)}
    first, second = (Operated(etcd, dir=name) for name, etcd in etcds.items())
    first.start(), first.wait_healthy()
    save("m1/message", b"mail")
    first.stop()
    for name, etcd in etcds.items():
        strip(etcd, name)
    must("""sed -i 's/^cluster = .*/cluster = "mail"/' data?/identity*.toml""")

    second.start(1)
    is_refused = eventually(lambda: "emberfs migrate --dir" in open("node1.log").read(), 20)
    second.kill(1)
    if not is_refused:
        return ["the second cluster's node has not asked for a migration"]
    must("emberfs migrate --dir second")
    if "under another authority" not in run(apply("second", 1), show=True)[1]:
        return ["the second cluster's migration has taken the first cluster's disk"]
    must(" && ".join(["emberfs migrate --dir first", *(apply("first", node) for node in (1, 2, 3))]))
    first.start(), first.wait_healthy()
    return [] if open("m1/message", "rb").read() == b"mail" else ["the first cluster has lost its mail"]


check(case)
