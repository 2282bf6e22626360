#!/usr/bin/env python3
"""Backs up small changes to one large volume, and lists a folder of its backup.

The variant is the number of files, by default five million. They have 32 bytes, and arrive in turn for folders of
1,000, so that a folder's inodes are far apart. One node stays down to save room: this needs 7 GB of memory, and 15 minutes.

Right: every backup after ten deliveries reads under 1% of 10 KB a file and takes under 5 s, and a folder lists within a second.
"""

import os
import random
import re
import subprocess
import time
from pathlib import Path

import rig
from rig import WORK, must

rig.LIMIT_S = 3600
REPO = "--repo repo --key-file key"
WRITERS = 8
FILL = """
import os, sys
top, folders = sys.argv[1], range(*map(int, sys.argv[2:]))
for folder in folders:
    os.mkdir(f"{top}/{folder}")
for n in range(1000):
    for folder in folders:
        file = os.open(f"{top}/{folder}/{1_700_000_000 + n}.M{folder}.mx1,S=32:2,S", os.O_WRONLY | os.O_CREAT)
        os.write(file, b"%015d %015d\\n" % (folder, n))
        os.close(file)
"""


def case() -> tuple[bool, str]:
    folders = int(float(rig.VARIANT or 5e6)) // 1000
    c = rig.Dev(journal_mb=256)
    c.volume("v")
    c.fault("kill 3")
    top = f"{c.mount(1)}/v"
    writer = ["emberfs", "exec", "--defer", "--", "python3", "-c", FILL, top]
    rig.finish([subprocess.Popen([*writer, str(first), str(folders), str(WRITERS)]) for first in range(WRITERS)])
    must(f"emberfs backup init {REPO}")

    def read() -> int:
        """By the daemons, in their stores too, and by the commands that have ended."""
        counters = (Path(f"/proc/{pid}/io").read_text() for pid in ["self", *(c.pids(it)["daemon"] for it in (1, 2))])
        return sum(int(re.findall(r"rchar: (\d+)", text)[0]) for text in counters)

    def back_up() -> tuple[float, float]:
        before, began = read(), time.monotonic()
        must(f"emberfs backup run --quick {top} {REPO}", limit=1200)
        return round(time.monotonic() - began, 2), round((read() - before) / 1e6, 1)

    print("the first backup, in seconds and MB read:", back_up())
    small = []
    for _ in range(6):
        for folder in random.sample(range(folders // 2), 10):
            rig.save(f"{top}/{folder}/{time.time_ns()}", os.urandom(4096))
        small.append(back_up())
        print("after ten deliveries:", small[-1])

    listings = []
    for folder in random.sample(range(folders // 2, folders), 3):
        os.makedirs(view := f"{WORK}/view{folder}")
        rig.spawn(f"emberfs backup mount {view} /v {REPO}", "mount")
        rig.until("the mount", lambda view=view: os.path.ismount(view))
        began = time.monotonic()
        names = os.listdir(f"{view}/latest/{folder}")
        listed = time.monotonic()
        rig.need([os.stat(f"{view}/latest/{folder}/{it}").st_size for it in names] == [32] * 1000, "a wrong listing")
        listings.append((round(listed - began, 2), round(time.monotonic() - began, 2)))
    is_right = all(s < 5 and mb < folders / 10 for s, mb in small) and all(s < 1 for s, _ in listings)
    return is_right, f"backups in seconds and MB: {small}; listings in seconds, and with `stat`: {listings}"


rig.main(case)
