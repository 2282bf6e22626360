#!/usr/bin/env python3
"""Node 2 is upgraded from release 0.6 by a reload, cannot reach etcd, and is rolled back by another reload.
It reaches etcd again and confirms a message. Then it is upgraded once more. No disk goes back.

Right: the node does not take its journal for behind.
Control: it reaches etcd throughout.
"""

import os

import rig
from fleet import Fleet
from rig import CONTROL, EMBERFS, WORK, must, run, until

OLD = f"{rig.PROJECT}/.tools/release-0.6/emberfs"


def install(program: str) -> None:
    must(f"mkdir -p installed && cp {program} installed/new && mv installed/new installed/emberfs")


def reload_into(f: Fleet, program: str) -> None:
    old = f.daemon(2)
    install(program), f.reload(2)
    until("a new daemon", lambda: f.daemon(2) not in ([], old) and "fsyncs" in run("emberfs status m2")[1])


def case() -> str | None:
    install(OLD)
    os.environ["PATH"] = f"{WORK}/installed:{os.environ['PATH']}"
    f = Fleet(3)
    f.volume("v")
    if not CONTROL:
        f.cut(2, 100)
    reload_into(f, EMBERFS), reload_into(f, OLD), f.heal(), f.wait_healthy()
    until("a message", lambda: rig.serves("m2/v")), f.wait_healthy()
    reload_into(f, EMBERFS)
    until("the journal's check", lambda: b'"start":null' in rig.contents("data2/journal-unchecked"))
    return "a sound journal is taken for behind" if "has gone back" in f.log(2) else None


rig.check(case, tools=f"etcd etcdctl nft nsenter {OLD}")
