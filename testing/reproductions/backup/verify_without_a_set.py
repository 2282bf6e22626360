#!/usr/bin/env python3
"""Two volumes have mail, and only one is backed up. The root volume only leads to them, and has no backup.

Right (docs/backup.md): `verify` fails, and names the other. The control backs up both, and `verify` must pass.
"""

import rig
from plant import Plant, deliver, say, schedule
from rig import must


def case():
    c = Plant(tail=schedule()).up()
    top = f"{c.mount(1)}/mail"
    must(f"mkdir {top}")
    c.volume("mail/a", "mail/b")
    deliver(f"{top}/a/ada", 1), deliver(f"{top}/b/bob", 1)
    must(f"emberfs backup run {top}/a" + f" {top}/b" * rig.CONTROL)
    must(f"emberfs backup verify /mail/a --config {c.config(1)}")
    code, said = say(f"emberfs backup verify --config {c.config(1)}")
    is_right = code == 0 if rig.CONTROL else code == 1 and "/mail/b has no backup" in said
    return is_right, f"verify exits with {code}"


rig.main(case, "etcd etcdctl")
