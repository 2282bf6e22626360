#!/usr/bin/env python3
"""A message is damaged on every copy and then filed, so that the next backup lacks it. A standby has it already.

Right (docs/standby.md): the standby keeps that message under its new name, applies the rest, says that the volume is
damaged, and can be promoted. In the control nothing is damaged.
"""

import glob
import json
import os

import rig
from rig import WORK, must, run, until

REPO = f"--repo {WORK}/repo --key-file key"
MESSAGE = b"THE-MESSAGE".ljust(4096, b".")


def case() -> tuple[bool, str]:
    first, standby = rig.Dev(journal_mb=16), rig.Enrolled()
    for node in 1, 2, 3:
        standby.enroll(node)
    rig.need(standby.start(1, 2, 3), "the standby did not start")
    top, far = first.mount(1), standby.mount(1)

    def row() -> dict[str, object]:
        return dict(json.loads(must(f"emberfs standby status --json {far}"))["volumes"][0])

    def stored() -> list[tuple[str, int]]:
        segments = glob.glob(f"{WORK}/dev/node/*/data/store/segments/*")
        return [(path, at) for path in segments if (at := (rig.contents(path) or b"").find(MESSAGE[:200])) >= 0]

    rig.save(f"{top}/new", MESSAGE)
    must(f"emberfs backup init {REPO} && emberfs backup run {top} {REPO} && emberfs standby follow {far} {REPO}")
    until("the first backup", lambda: row()["whole"])
    for _ in range(5):  # This takes the message out of the journals.
        rig.save(f"{top}/push", bytes(8 << 20))
    os.truncate(f"{top}/push", 0)
    until("three stored copies", lambda: len(stored()) == 3)
    if not rig.CONTROL:
        for path, at in stored():
            with open(path, "r+b", 0) as file:
                os.pwrite(file.fileno(), b"!", at + 100)
        is_lost = f"emberfs fsck {top}; emberfs status {top} | grep 'damaged on every copy'"
        until("the loss to be noticed", lambda: not run(is_lost)[0])
    os.rename(f"{top}/new", f"{top}/filed")
    rig.save(f"{top}/later", b"later")
    code, said = run(f"emberfs backup run {top} {REPO}")
    rig.need(code == 0 if rig.CONTROL else "damaged on every copy" in said, said)

    code, said = run(f"emberfs standby promote {far}", limit=100, show=True)
    found = {name: rig.contents(f"{far}/{name}") for name in ("new", "filed", "later")}
    is_right = found == {"new": None, "filed": MESSAGE, "later": b"later"} and rig.serves(far)
    is_told = rig.CONTROL or "only the sound part" in said
    return code == 0 and is_right and is_told, f"exit code {code}, and the files are {'right' if is_right else 'wrong'}: {said}"


rig.main(case, "etcd etcdctl")
