#!/usr/bin/env python3
"""No fault. A process on node 2 watches a file or directory for IN_DELETE_SELF, and node 3 removes it together with its parent,
or after it has renamed the parent. Right: within 10 s each watch gets IN_DELETE_SELF and IN_IGNORED, as on a local file system.
Control: the parent stays where it is. Variant `all` asks for every event, `local` makes the changes on node 2, and `lib` watches under the library.
In `open`, the watcher has each file or directory open until it has had IN_ATTRIB for it. `6.12` is the same without connectable file handles."""

import os
import signal
import struct
import time

import rig
from as_oldest_kernel import hide_newer_features

STEPS = {
    "rm -r, a directory": ("mkdir -p d/x", "rm -r d", "rmdir d/x"),
    "rm -r, a file": ("mkdir d; touch d/x", "rm -r d", "rm d/x"),
    "mv and rm, a file": ("mkdir d; touch d/x", "mv d e; rm e/x", "rm d/x"),
    "mv and rmdir": ("mkdir -p d/x", "mv d e; rmdir e/x", "rmdir d/x"),
}
ATTRIB, DELETE_SELF, IGNORED, MASK = 4, 0x400, 0x8000, 0xFC6 if rig.VARIANT in ("all", "open", "6.12") else 0x400


def stop_notifier(watched, watcher, fd):
    """So the events are raised only after every directory has gone."""
    os.utime(watched)
    rig.until("an event", lambda: not rig.failed(watcher.ask(f"os.read({fd}, 65536)")))
    pids = [int(it) for it in os.listdir("/proc") if it.isdigit() and b"notifier" in rig.contents(f"/proc/{it}/cmdline")]
    [os.kill(pid, signal.SIGSTOP) for pid in pids]
    return pids


def case():
    if rig.VARIANT == "6.12":
        hide_newer_features()
    (cluster := rig.Dev()).volume("v")
    watcher = rig.Process(rig.LIBRARY if rig.VARIANT == "lib" else None)
    watcher.must("globals().update(libc=__import__('ctypes').CDLL(None))")
    fds, seen = {}, dict.fromkeys(STEPS, 0)
    for i, (name, (make, *_)) in enumerate(STEPS.items()):
        rig.must(f"mkdir {cluster.mount(3)}/v/{i} && cd {cluster.mount(3)}/v/{i} && {make}")
        fds[name] = watcher.must("libc.inotify_init1(os.O_NONBLOCK)")
        rig.need(watcher.must(f"libc.inotify_add_watch({fds[name]}, b'{cluster.mount(2)}/v/{i}/d/x', {MASK})") > 0, "no watch")
    paths = [f"{cluster.mount(2)}/v/{i}/d/x" for i in range(len(STEPS))] * (rig.VARIANT in ("open", "6.12"))
    opened = dict(zip(STEPS, (watcher.must(f"os.open('{it}', os.O_RDONLY)") for it in paths), strict=False))
    time.sleep(2)
    [watcher.ask(f"os.read({fd}, 65536)") for fd in fds.values()]
    stopped = stop_notifier(f"{cluster.mount(3)}/v/0/d/x", watcher, fds["rm -r, a directory"]) if opened else []
    for i, steps in enumerate(STEPS.values()):
        rig.must(f"cd {cluster.mount(2 if rig.VARIANT == 'local' else 3)}/v/{i} && {steps[1 + rig.CONTROL]}")
    [os.kill(pid, signal.SIGCONT) for pid in stopped]

    def are_all_told():
        for name, fd in fds.items():
            data = watcher.ask(f"os.read({fd}, 65536)")
            while data and not rig.failed(data):
                _, mask, _, length = struct.unpack_from("iIII", data)
                seen[name], data = seen[name] | mask, data[16 + length :]
            if seen[name] & ATTRIB and name in opened:
                time.sleep(0.5), watcher.must(f"os.close({opened.pop(name)})")
        return all(it & DELETE_SELF and it & IGNORED for it in seen.values())

    return rig.eventually(are_all_told, 10), f"the events were { {name: hex(it) for name, it in seen.items()} }"


rig.main(case)
