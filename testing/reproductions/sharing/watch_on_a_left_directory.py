#!/usr/bin/env python3
"""A process on node 2 watches directories, and has a file open in each. Node 3 moves each file away, and removes the tree.
Node 2's notifier is killed before it has raised those events, so that rescans stand in for them, as they do under load.
In VARIANT `below` there is no fault, but each file is in an unwatched subdirectory, so that its move has no event.
In `parent` each directory's parent is watched as well.

The directories differ in whether they are open too, and in the order of the closes.
Right: once everything is closed, each watch gets IN_DELETE_SELF and IN_IGNORED within 10 s. A directory that is
open until then keeps its `..`. Control: the notifier lives, and there is no subdirectory.
"""

import itertools
import os
import signal
import time

import rig
from watcher import Watcher

CLOSES = "file", "file directory", "directory file"
REMOVALS = "rm -r up/d", "rm -r up"
INSIDE = "up/d/sub" if rig.VARIANT and not rig.CONTROL else "up/d"


def case() -> tuple[bool, str]:
    (cluster := rig.Dev()).volume("v")
    near, far, watcher = f"{cluster.mount(2)}/v", f"{cluster.mount(3)}/v", Watcher()
    kinds, opened = list(itertools.product(CLOSES, REMOVALS)), []
    for index, kind in enumerate(kinds):
        rig.must(f"mkdir -p {far}/{index}/{INSIDE} && touch {far}/{index}/{INSIDE}/file")
        paths = {"directory": f"{near}/{index}/up/d", "file": f"{near}/{index}/{INSIDE}/file"}
        watcher.watch(paths["directory"], kind)
        if rig.VARIANT == "parent":
            watcher.watch(f"{near}/{index}/up")
        opened.append([os.open(paths[it], os.O_RDONLY) for it in kind[0].split()])
    os.makedirs(f"{far}/{len(kinds)}/up/d")
    watcher.watch(f"{near}/{len(kinds)}/up/d")
    time.sleep(2)
    os.utime(f"{far}/0/up/d")
    rig.need(events := watcher.events(10), "the watch has had no event")

    kept = os.open(f"{near}/{len(kinds)}/up/d", os.O_RDONLY)
    notifier = int(rig.must("pgrep -f '[n]otifier'"))
    os.kill(notifier, signal.SIGSTOP)
    for index, (_, removal) in enumerate(kinds):
        rig.must(f"cd {far}/{index} && mv {INSIDE}/file . && {removal}")
    os.rmdir(f"{far}/{len(kinds)}/up/d")
    time.sleep(0.5)
    os.kill(notifier, signal.SIGCONT if rig.CONTROL or rig.VARIANT else signal.SIGKILL)
    for turn in itertools.zip_longest(*opened):
        time.sleep(3)
        for fd in filter(None, turn):
            os.close(fd)

    def untold() -> list[tuple[str, str]]:
        events.extend(watcher.events(0.1))
        return [it for it in kinds if not {(it, "DELETE_SELF", ""), (it, "IGNORED", "")} <= set(events)]

    has_parent = os.stat("..", dir_fd=kept).st_ino == os.stat(f"{far}/{len(kinds)}/up").st_ino
    is_right = rig.eventually(lambda: not untold(), 10) and has_parent
    return is_right, f"these watches have not ended: {untold()}; `..` is right: {has_parent}"


rig.main(case, "pgrep")
