#!/usr/bin/env python3
"""The user ada is erased. A new user gets the same home, and mail. Later the volume loses its copies, and is
recovered as the runbook says: `accept-loss`, a restore in place, and `backup run`.

VARIANT `empty`: all three disks are lost, and the later backup is `--full`.
VARIANT `behind`: node 3 is down during the erasure, and the other two disks are lost. No backup is `--full`.

Right (docs/backup.md): "Files that are put at the same path later are backed up and restored as usual."
So a restore of the newest backup has the new user's mail. The control uses `rm -r` in place of `erase`.
"""

import rig
from plant import REPO, Plant, deliver, found_below, say, schedule
from rig import must


def case():
    c = Plant(tail=schedule()).up()
    c.volume("v")
    v, is_behind = f"{c.mount(1)}/v", rig.VARIANT == "behind"
    deliver(f"{v}/ada", 5, "old"), deliver(f"{v}/bob", 5)
    must(f"emberfs backup run {v}")
    if is_behind:
        c.stop(3)
    must(f"rm -r {v}/ada" if rig.CONTROL else f"emberfs erase --yes {v}/ada")
    if is_behind:
        c.stop(1, 2), c.wipe(1, 2)
    else:
        must(f"emberfs backup run {v}")
        c.stop(1, 2, 3), c.wipe(1, 2, 3)
    c.start(1, 2, 3), c.accept_loss(1, "v"), c.healthy()
    must(f"rm -rf {v}/ada" if is_behind else f"emberfs backup restore /v --into {v} {REPO}")
    mail = deliver(f"{v}/ada", 20, "new")
    must(f"emberfs backup run {'' if is_behind else '--full'} {v}")
    mail |= deliver(f"{v}/ada", 20, "newer")
    must(f"emberfs backup run {v} && emberfs backup verify {REPO}")
    code, _ = say(f"emberfs backup restore /v --into out {REPO}")
    say(f"emberfs backup restore /v/ada --into home {REPO}")
    got = found_below("out", mail)
    return got == len(mail), f"{got} of {len(mail)} messages of the new user were restored, with exit code {code}"


rig.main(case, "etcd etcdctl")
