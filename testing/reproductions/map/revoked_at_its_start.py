#!/usr/bin/env python3
"""Node 2 is down, and its certificate is revoked. It starts on a new disk with the old certificate, and then gets a new one,
by `enroll`, a copy of the two files, and `keys reload`.

Right: the node rejoins, its mount works, and its copy is rebuilt. Control: it has the new certificate before it starts.
In variant `same` it keeps its disk, which is a second control.
"""

import time

import rig
from fleet import Fleet
from rig import CONTROL, VARIANT, must, run, until


def enroll() -> None:
    must("emberfs enroll 2 --dir cluster --out enrolled && cp -p enrolled/node.{pem,key} cluster/node/2/", show=True)


def case() -> tuple[bool, str]:
    f = Fleet(3)
    f.volume("v"), rig.save("m1/v/mail", b"mail"), time.sleep(1), f.kill(2)
    must("cp -a cluster/node/2 kept")
    run("emberfs keys revoke 2 --dir cluster", show=True)
    must("mkdir -p cluster/node/2 && cp -an kept/. cluster/node/2")
    VARIANT or must("rm -r data2")
    CONTROL and enroll()
    f.start(2)
    until("node 2 to read the map", lambda: f.is_mounted(2) and f.daemon(2))
    time.sleep(2)
    CONTROL or enroll()
    must("emberfs keys reload m2", show=True)

    def has_rejoined() -> bool:
        return f.is_well() and rig.serves("m2/v")

    if rig.eventually(has_rejoined, 20):
        return True, "node 2 has rejoined"
    print(run("emberfs status --cluster m1")[1], run("emberfs keys check --dir cluster")[1], *f.log(2).splitlines()[-4:], sep="\n")
    serves = rig.serves("m2/v")
    f.reload(2)
    return False, f"node 2 has not rejoined after 20 s, and its mount serves: {serves}; it rejoins after a reload: {rig.eventually(has_rejoined, 15)}"


rig.main(case, "etcd etcdctl nft nsenter")
