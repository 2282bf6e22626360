#!/usr/bin/env python3
"""Node 3's date is ten minutes ahead while ada's mail moves to its slow disk. It is then corrected, and she is erased.

Right: `erase --status` fails until nothing has her bytes. In the control the date is right throughout.
"""

import time
from pathlib import Path

import rig
from rig import WORK, must, run

MARKER = "ada's-own-words"
SKEW = Path(__file__).parents[1] / "mail/skew.c"


def case() -> tuple[bool, str]:
    must(f"cc -O2 -shared -fPIC -DSKEW={0 if rig.CONTROL else 600} -o skew.so {SKEW}")
    cluster = rig.Dev()
    cluster.volume("v")
    cluster.allow_reloads(3, {"LD_PRELOAD": f"{WORK}/skew.so"})
    users = f"{cluster.mount(1)}/v/users"
    must(f"mkdir {users} cold && mount -t tmpfs -o size=1g,mode=700 cold cold")
    must(f"emberfs disk add --mount {cluster.mount(3)} {WORK}/cold")
    # One directory is one pack, so bob's mail keeps hers on the disk.
    rig.save(f"{users}/ada", MARKER.encode() + bytes(20_000))
    for n in range(20):
        rig.save(f"{users}/bob{n}", bytes(20_000))

    def packs() -> list[str]:
        return run(f'grep -rlaF "{MARKER}" cold')[1].split()

    rig.until("her mail to age", lambda: run(f"emberfs disk age {cluster.mount(3)}")[0] == 0 and packs())
    cluster.allow_reloads(3)
    must(f"emberfs erase --yes {users}/ada")
    is_gone = rig.eventually(lambda: run(f"emberfs erase --status {users}/ada")[0] == 0 or time.sleep(1), 20)
    left = packs()
    return not (is_gone and left), f"--status says that the bytes are gone: {bool(is_gone)}; they are in {left}"


rig.main(case, "cc")
