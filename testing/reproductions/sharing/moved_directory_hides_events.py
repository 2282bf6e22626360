#!/usr/bin/env python3
"""A watch misses its own machine's new file in a directory that another machine has moved.

Node 3 watches a folder, and another process there keeps renaming a file between two other directories, as Maildir does.
Node 2 moves the folder to another parent. A process on node 3 then creates a file in it.
Right: the watch gets `IN_CREATE`, or a rescan.
Control: node 3 moves the folder.
"""

import os
import time

from rig import CONTROL, Dev, Process, main, must, save
from watcher import Watcher

ROUNDS = 20


def case():
    cluster = Dev()
    cluster.volume("v")
    near, watcher, renamer, missed = f"{cluster.mount(3)}/v", Watcher(), Process(), 0
    mover = near if CONTROL else f"{cluster.mount(2)}/v"
    for name in "new", "cur", *range(ROUNDS + 1), "0/folder":
        os.mkdir(f"{near}/{name}")
    save(f"{near}/new/mail", b"")
    watcher.watch(f"{near}/0/folder")
    renamer.begin(
        f"any(os.rename('{near}/new/mail', '{near}/cur/mail') or os.rename('{near}/cur/mail', '{near}/new/mail') for _ in range(10 ** 6))"
    )
    time.sleep(2)
    for number in range(ROUNDS):
        os.rename(f"{mover}/{number}/folder", f"{mover}/{number + 1}/folder")
        watcher.events(0.5)
        must(f": > {near}/{number + 1}/folder/file{number}")
        missed += not watcher.events(5)
    return not missed, f"{missed} of {ROUNDS} new files had no event and no rescan within 5 s"


main(case)
