#!/usr/bin/env python3
"""A mailbox is moved from the volume /a to /b, between the last backups of the two. The cluster is then lost, and is
restored by the runbook's steps for a large site: one `restore` for each volume.

Right (docs/backup.md): "A file that was moved between volumes is restored", and "A restore says so if such a file may be missing."
The control restores `/` with one command.
"""

import rig
from plant import REPO, Plant, deliver, found_below, say, schedule
from rig import must


def case():
    old = Plant(tail=schedule()).up()
    old.volume("a", "b")
    top = old.mount(1)
    mail = deliver(f"{top}/a/ada", 30)
    must(f"emberfs backup run -r {top} && mv {top}/a/ada {top}/b/ada && emberfs backup run {top}/a")
    old.kill(1, 2, 3)
    new = Plant(tail=schedule()).up()
    top, paths = new.mount(1), ["/"] if rig.CONTROL else ["/a", "/b"]
    rig.CONTROL or new.volume("a", "b")
    said = [say(f"emberfs backup restore {path} --into {top}{path} {REPO}") for path in paths]
    warns, got = any(code or "moved" in text.lower() for code, text in said), found_below(top, mail)
    return got == len(
        mail
    ) or warns, f"{got} of {len(mail)} messages are in the new cluster, {'with' if warns else 'without'} a word of it"


rig.main(case, "etcd etcdctl")
