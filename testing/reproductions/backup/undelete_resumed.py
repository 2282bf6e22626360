#!/usr/bin/env python3
"""A home is removed. Each message has a name in two folders, as after an IMAP COPY. `undelete` then runs twice.

VARIANT `killed`: the first command is killed midway, and the same command is given again.
VARIANT `folder`: the first command names one folder, and the second names the home.

Right: every name is back after the second command, because every directory was removed too.
The control gives only the second command.
"""

import os
import subprocess

import rig
from rig import must, run

COUNT, FOLDERS = 300, ["Maildir/.Archive/cur", "Maildir/cur"]


def case():
    c = rig.Dev()
    c.volume("v")
    home = f"{c.mount(1)}/v/ada"
    must(f"emberfs volume set {c.mount(1)}/v --keep-deleted '1 day'")
    archive, inbox = (f"{home}/{it}" for it in FOLDERS)
    os.makedirs(archive), os.makedirs(inbox)
    for n in range(COUNT):
        rig.save(f"{inbox}/{n}", b"message %d" % n)
        os.link(f"{inbox}/{n}", f"{archive}/{n}")
    must(f"rm -r {home}")

    def back():
        return sum(rig.contents(f"{it}/{n}") == b"message %d" % n for it in (archive, inbox) for n in range(COUNT))

    if not rig.CONTROL and rig.VARIANT == "folder":
        must(f"emberfs undelete {inbox} --since 1h")
    elif not rig.CONTROL:
        first = subprocess.Popen(["emberfs", "undelete", home, "--since", "1h"])
        while first.poll() is None and not any(os.path.exists(f"{it}/{COUNT // 2}") for it in (archive, inbox)):
            pass
        first.kill()
        rig.need(first.wait() in (0, -9), "the first command failed")
        rig.need_hit(first.returncode == -9, "the first command ended too soon")
    code, _ = run(f"emberfs undelete {home} --since 1h", show=True)
    return back() == 2 * COUNT, f"{back()} of {2 * COUNT} names are back, and undelete exited with {code}"


rig.main(case)
