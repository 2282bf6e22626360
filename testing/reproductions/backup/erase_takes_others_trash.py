#!/usr/bin/env python3
"""Ada and Bob share messages by hard links, as LMTP makes them. The volume keeps removed files for a day.
While `emberfs erase` works on Ada's home, Bob deletes his messages by mistake. The operator then undeletes them.

Right (docs/backup.md): "A file stays if it has a hard link elsewhere, or if the trash can bring one back", so all of Bob's are back.
In the control Bob deletes them just after the erasure.
"""

import os
import time

import rig
from plant import Plant, deliver, found_below
from rig import must


def case():
    c = Plant().up()
    c.volume("v")
    top = f"{c.mount(1)}/v"
    must(f"emberfs volume set {top} --keep-deleted '1 day' && mkdir {top}/bob")
    deliver(f"{top}/ada", 3000, "old", 100)
    mail = deliver(f"{top}/ada", 20)
    for name in mail:
        os.link(f"{top}/ada/{name}", f"{top}/bob/{name}")
    erase = rig.spawn(f"emberfs erase {top}/ada --yes", "erase")
    while os.path.exists(f"{top}/ada") and erase.poll() is None:
        time.sleep(0.002)
    rig.CONTROL and erase.wait(60)
    for name in mail:
        os.unlink(f"{c.mount(2)}/v/bob/{name}")
        time.sleep(0.02)
    rig.need(erase.wait(60) == 0, "the erasure has failed")
    print(open("erase.log").read()[:300])
    code, text = rig.run(f"emberfs undelete {top}/bob --since '1 min ago'")
    print(text[-700:])
    got = found_below(f"{top}/bob", mail)
    return got == len(mail), f"exit code {code}: {got} of Bob's {len(mail)} messages are back"


rig.main(case, "etcd etcdctl")
