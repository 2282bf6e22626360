#!/usr/bin/env python3
"""Times restores of Maildirs with messages of 4 KB, into a cluster whose nodes are 1 ms apart.

Right: on the primary's node a restore writes 7,000 files a second. The other rates are only shown.
"""

import time

import rig
from rig import must

REPO = "--repo repo --key-file key"
FILL = """
import os, sys
top, homes, linked = sys.argv[1], int(sys.argv[2]), int(sys.argv[3])
for home in range(homes):
    for stage in "cur", "new", "tmp", ".Sent/cur":
        os.makedirs(f"{top}/{home}/{stage}")
    for n in range(500):
        file = os.open(f"{top}/{home}/cur/{n}", os.O_WRONLY | os.O_CREAT)
        os.write(file, os.urandom(4096))
        os.close(file)
        if n < linked:
            os.link(f"{top}/{home}/cur/{n}", f"{top}/{home}/.Sent/cur/{n}")
"""


def case() -> tuple[bool, str]:
    c = rig.Dev("--round-trip-us 1000", journal_mb=512)
    c.volume("v")
    top = f"{c.mount(1)}/v"
    for arguments in "plain 80 0", "linked 20 125", "far 8 0":
        must(f"emberfs exec --defer -- python3 -c '{FILL}' {top}/{arguments}")
    must(f"emberfs backup init {REPO} && emberfs backup run {top} {REPO}")

    def rate(tree: str, node: int, files: int) -> int:
        began = time.monotonic()
        must(f"emberfs backup restore /v/{tree} --into {c.mount(node)}/v/{tree}-again {REPO}")
        took = time.monotonic() - began
        must(f"emberfs exec -- diff -r {top}/{tree} {top}/{tree}-again")
        return round(files / took)

    plain, linked, far = rate("plain", 1, 40_000), rate("linked", 1, 12_500), rate("far", 2, 4_000)
    return plain >= 7000, f"{plain} files a second, {linked} if a fifth are links, and {far} on another node"


rig.main(case)
