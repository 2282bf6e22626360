#!/usr/bin/env python3
"""A node with 20,000 inotify watches stops. Right: each watch gets a rescan. The control has 200 watches."""

import os
import signal
import time

import rig
from watcher import Watcher

MODIFY = 2
# Each has a queue of its own, so that none overflows.
WATCHERS = 10


def case() -> tuple[bool, str]:
    (cluster := rig.Dev()).volume("v")
    near, watchers = f"{cluster.mount(1)}/v", [Watcher() for _ in range(WATCHERS)]
    names = [str(it) for it in range(200 if rig.CONTROL else 20_000)]
    for name in names:
        os.mkdir(f"{near}/{name}")
    for index, name in enumerate(names):
        watchers[index % WATCHERS].watch(f"{near}/{name}", mask=MODIFY)
    time.sleep(10)
    for watcher in watchers:
        watcher.events(0, 0)
    os.kill(cluster.pids(1)["supervisor"], signal.SIGTERM)
    rig.until("the node to stop", lambda: not cluster.pids(1))
    told = {name for watcher in watchers for name, kind, _ in watcher.events(0.1) if kind.startswith("MODIFY")}
    return told == set(names), f"{len(told)} of {len(names)} watches have had a rescan"


rig.main(case)
