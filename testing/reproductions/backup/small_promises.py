#!/usr/bin/env python3
"""VARIANT `lock`: a process makes `dovecot-uidlist.lock` and exits.
Right (docs/semantics.md): "When that process exits or loses its locks, the file disappears." So ten seconds later
its directory is empty, and can be removed. The control calls `stat` on the name first.

VARIANT `erased`: a message is delivered as in a Maildir, by `link` from tmp and `unlink`. It is then erased.
Right (docs/backup.md): it is gone from "The mount, `undelete` and restores". The control delivers by `rename`.
"""

import os
import time

import rig
from plant import Plant, deliver, found_below, say
from rig import must


def case():
    c = Plant().up()
    c.volume("v")
    v = f"{c.mount(1)}/v"
    if rig.VARIANT == "lock":
        must(f"mkdir {v}/box && (set -o noclobber && : >{v}/box/dovecot-uidlist.lock)")
        time.sleep(10)
        rig.CONTROL and os.path.exists(f"{v}/box/dovecot-uidlist.lock")
        names, (code, _) = os.listdir(f"{c.mount(2)}/v/box"), say(f"rmdir {v}/box")
        return not (names or code), f"the directory lists {names}, and rmdir exits with {code}"
    must(f"emberfs volume set {v} --keep-deleted 1day")
    mail = deliver(f"{v}/ada/tmp", 1)
    must(f"cd {v}/ada && mkdir new && " + ("mv tmp/m0 new" if rig.CONTROL else "ln tmp/m0 new && rm tmp/m0"))
    code, _ = say(f"emberfs erase --yes {v}/ada/new/m0")
    say(f"emberfs undelete {v}/ada/new --since 1h")
    back = found_below(f"{v}/ada/new", mail)
    return bool(
        code
    ) or not back, f"erase exits with {code}, and {back} of 1 erased messages are back at the erased path"


rig.main(case, "etcd etcdctl")
