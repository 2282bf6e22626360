#!/usr/bin/env python3
"""Calls on node 4 have waited 2.5 s for a paused primary when node 4's own daemon freezes. Its supervisor resumes it.
Right: each call has its answer or EIO within 5 s. Control: the daemon does not freeze."""

import os
import signal
import time

import rig
from fleet import Fleet, send


def case():
    f, took = Fleet(4), {}
    f.volume("v")
    callers = {"mount": rig.Process(), "library": rig.Process(rig.LIBRARY)}
    for name, caller in callers.items():
        rig.save(f"{f.mount(1)}/v/{name}", b"mail"), caller.must(f"os.stat('{f.mount(4)}/v').st_size")

    def call(name):
        began = time.monotonic()
        answer = callers[name].ask(f"os.open('{f.mount(4)}/v/{name}', {os.O_RDWR})")
        took[name] = round(time.monotonic() - began, 2), answer

    send(f.pids(1), signal.SIGSTOP)
    threads = [rig.background(call, name) for name in callers]
    time.sleep(2.5)
    if not rig.CONTROL:
        send(f.daemon(4), signal.SIGSTOP)
    [thread.join() for thread in threads]
    return all(seconds < 5.2 for seconds, _ in took.values()), f"seconds and answers: {took}"


rig.main(case, "etcd etcdctl nft")
