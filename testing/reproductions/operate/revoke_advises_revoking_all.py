#!/usr/bin/env python3
"""Three nodes, and an etcd with TLS and users. The certificates are renewed and `seal.key` is changed, as after a theft.

etcd is then restored from the snapshot of the day before. The operator runs `keys revoke --dir cluster` at once, as the runbook says.
Right: the command does not tell the operator to revoke a healthy node.
The control restores a snapshot from after the changes.
"""

import time

import fleet
import rig
from rig import must, run, say

URL = fleet.URL = f"https://{fleet.ETCD}:2379"
ETCDCTL = f"etcdctl --endpoints {URL} --cacert ca.crt --cert root.crt --key root.key"
KEY = "-newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes"


class Secured(fleet.Fleet):
    def start_etcd(self):
        self.etcd = rig.spawn(
            f"etcd --data-dir etcd --listen-client-urls {URL} --advertise-client-urls {URL} --listen-peer-urls {fleet.PEER} "
            f"--initial-advertise-peer-urls {fleet.PEER} --initial-cluster default={fleet.PEER} "
            "--cert-file etcd.crt --key-file etcd.key --client-cert-auth --trusted-ca-file trusted.pem",
            "etcd",
        )
        rig.until("etcd", lambda: run(f"{ETCDCTL} get x", limit=5)[0] == 0, 20)

    def init(self, arguments):
        """Also does the steps of "Prepare etcd" in deploy.md."""
        super().init(f"{arguments} --etcd-ca ca.crt --etcd-certificate root.crt --etcd-key root.key")
        must("cat cluster/ca.pem >>trusted.pem")
        self.stop_etcd(), self.start_etcd()
        for words in "user add root --no-password", "role add root", "user grant-role root root", "auth enable":
            must(f"{ETCDCTL} {words}")


def case():
    must(f"openssl req -x509 {KEY} -keyout ca.key -out ca.crt -subj /CN=authority && cp ca.crt trusted.pem")
    for name in "etcd", "root":
        must(
            f"openssl req {KEY} -keyout {name}.key -subj /CN={name} -addext subjectAltName=IP:{fleet.ETCD} | "
            f"openssl x509 -req -copy_extensions copy -CA ca.crt -CAkey ca.key -out {name}.crt"
        )
    cluster = Secured(3)
    must(f"{ETCDCTL} snapshot save before.db")
    for n in cluster.nodes:
        must(f"emberfs enroll {n} --dir cluster --renew && emberfs keys reload {cluster.mount(n)}")
    for step in "rotate", "retire":
        must(f"emberfs keys {step} --seal --dir cluster")
        for n in cluster.nodes:
            must(f"cp cluster/seal.key cluster/node/{n}/ && emberfs keys reload {cluster.mount(n)}")
    must(f"{ETCDCTL} snapshot save after.db")
    cluster.stop_etcd()
    must(
        f"rm -r etcd && etcdctl snapshot restore {'after' if rig.CONTROL else 'before'}.db --data-dir etcd --initial-cluster-token restored "
        f"--initial-cluster default={fleet.PEER} --initial-advertise-peer-urls {fleet.PEER}"
    )
    cluster.start_etcd()
    time.sleep(3)
    code, said = say("emberfs keys revoke --dir cluster")
    cluster.wait_healthy()
    named = [n for n in cluster.nodes if f"`emberfs keys revoke {n}`" in said]
    return not named, f"`keys revoke` exited with {code}, and advised revoking these healthy nodes: {named}"


rig.main(case, "etcd etcdctl nft nsenter openssl")
