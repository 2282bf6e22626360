#!/usr/bin/env python3
"""A watch on node 3 is not told of a write in its directory.

moved: a process on node 3 has a file open. Node 2 moves the file into the watched directory. The process then writes.
  Control: node 3 moves the file.
forked: the process that added the watch exits at once, and another keeps the descriptor, as when a program becomes a daemon.
  Two seconds later node 2 writes. Control: the first process lives for a second.
restarted: node 3 is restarted while a process there has its working directory on the mount. Node 2 then writes.
  Control: nobody is inside the mount, and the watch gets `IN_UNMOUNT`.
killed: the same, but all of the node's processes are killed at once, and its holder too. No call can raise an event then, so `IN_IGNORED` is right too.
  A watch outside the mount must go on.
no-rescan: as `killed`, but the holder lives, and `IN_IGNORED` is not enough.
in-turn: the same, with 200 watches, but the invalidator is killed only when it has told the first of them.
Right ("inotify reports the changes of every machine"): the watch gets `IN_MODIFY`, a rescan or `IN_UNMOUNT` within 8 s.
"""

import contextlib
import os
import select
import signal
import time

from rig import CONTROL, VARIANT, WORK, Dev, Process, eventually, main, run, spawn, until
from watcher import Watcher

STOPS = ("restarted", "killed", "no-rescan", "in-turn")
UNTOLD: list[str] = []


def has_ended(pid: int) -> bool:
    """Whether all of a process's threads have closed its descriptors."""
    try:
        with open(f"/proc/{pid}/status") as file:
            status = file.read()
    except OSError:
        return True
    return "State:\tZ" in status and "Threads:\t1\n" in status


def kill_in_turn(pids: dict[str, int], near: str) -> None:
    watcher, names = Watcher(), {str(it) for it in range(200)}
    for name in names:
        os.mkdir(f"{near}/{name}")
        watcher.watch(f"{near}/{name}")
    time.sleep(2)
    watcher.events(0.1)
    os.kill(pids["supervisor"], signal.SIGKILL)
    select.select([watcher.fd], [], [], 10)
    for role in "invalidator", "daemon":
        with contextlib.suppress(ProcessLookupError):
            os.kill(pids[role], signal.SIGKILL)
    UNTOLD.extend(names - {it[0] for it in watcher.events(10, 2) if it[1] == "MODIFY"})


def kill_and_start(cluster: Dev) -> None:
    pids = cluster.pids(3)
    if VARIANT == "in-turn":
        kill_in_turn(pids, f"{cluster.mount(3)}/v")
    if VARIANT == "killed":
        for holder in run("pgrep -x gate-holder")[1].split():
            os.kill(int(holder), signal.SIGKILL)
    for how in (signal.SIGSTOP, signal.SIGKILL) * (VARIANT != "in-turn"):
        for role in "invalidator", "daemon", "supervisor":
            os.kill(pids[role], how)
    until("the node to stop", lambda: all(map(has_ended, pids.values())))
    spawn(f"emberfs node --config {cluster.config(3)}", "node3")
    until("a healthy cluster", lambda: cluster.is_healthy(3, "--cluster"))


def case():
    cluster = Dev()
    cluster.allow_reloads(3)
    cluster.volume("v")
    near, far, watcher, other = f"{cluster.mount(3)}/v", f"{cluster.mount(2)}/v", Watcher(), Watcher()
    signs = ("MODIFY", "UNMOUNT") + ("IGNORED",) * (VARIANT == "killed")
    os.mkdir(f"{far}/old"), os.mkdir(f"{far}/watched")
    if VARIANT == "forked":
        file = os.open(f"{far}/watched/file", os.O_WRONLY | os.O_CREAT)
        if not (child := os.fork()):
            watcher.watch(f"{near}/watched")
            time.sleep(CONTROL)
            os._exit(0)
        os.waitpid(child, 0)
    elif VARIANT in STOPS:
        file, bystander = os.open(f"{far}/watched/file", os.O_WRONLY | os.O_CREAT), Process()
        bystander.must(f"os.chdir('{WORK if CONTROL else near}')")
        watcher.watch(f"{near}/watched")
        os.mkdir(f"{WORK}/local"), other.watch(f"{WORK}/local")
        time.sleep(3)
        watcher.events(0.1)
        cluster.allow_reloads(3) if VARIANT == "restarted" else kill_and_start(cluster)
    else:
        file, mover = os.open(f"{near}/old/file", os.O_WRONLY | os.O_CREAT), near if CONTROL else far
        watcher.watch(f"{near}/watched"), watcher.watch(f"{near}/old")
        time.sleep(1)
        os.rename(f"{mover}/old/file", f"{mover}/watched/file")
    time.sleep(2)
    events = watcher.events(0.1) * (VARIANT in STOPS)
    os.write(file, b"news"), os.fsync(file)
    is_told = eventually(
        lambda: events.extend(watcher.events(0.5))
        or any(it[0] != "old" and it[1] in signs for it in events),
        8,
    )
    if UNTOLD:
        return False, f"{len(UNTOLD)} watches have had no rescan"
    wrong = other.events(0.1)
    return is_told and not wrong, f"after the write the events are {events}, and outside the mount {wrong}"


main(case)
