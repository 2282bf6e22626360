#!/usr/bin/env python3
"""A daemon restarts while etcd is slow. Its node only uses the volume, whose three copies are on healthy nodes.

Every reply of etcd is delayed by 400 ms (DELAY_MS). Node 4 is then reloaded, or with the variant `crash`
its daemon is killed. A process there reads a file and syncs another, from just after the new daemon has started.

Right: no call fails, and a reload keeps the lock. The map is not on the path of a read or an fsync.
Control: etcd is down altogether.
"""

import os
import signal
import time
from pathlib import Path

from fleet import Fleet, send
from rig import CONTROL, VARIANT, WORK, Process, failed, main, need, save, until


def case():
    c = Fleet(4, relay=True)
    c.volume("v")
    save("m4/v/mail", b"mail")
    holder = Process()
    fd = holder.must(f"os.open('{WORK}/m4/v/index', os.O_RDWR | os.O_CREAT)")
    holder.must(f"fcntl.lockf({fd}, fcntl.LOCK_EX)")
    if CONTROL:
        c.stop_etcd()
    else:
        c.relay.delay = int(os.environ.get("DELAY_MS", 400)) / 1000
    old = c.daemon(4)
    send(old, signal.SIGKILL) if VARIANT == "crash" else c.reload(4)
    until("the next daemon", lambda: c.daemon(4) not in ([], old))
    began, errors = time.monotonic(), 0
    while time.monotonic() < began + 60:
        try:
            need(Path("m4/v/mail").read_bytes() == b"mail", "wrong bytes")
            save("m4/v/new", b"new")
            break
        except OSError:
            errors += 1
            time.sleep(0.1)
    took = time.monotonic() - began
    has_lock = VARIANT == "crash" or not failed(holder.ask(f"os.write({fd}, b'x')"))
    if os.environ.get("VERBOSE"):
        print(c.log(4)[-3000:])
    return not errors and has_lock, f"served after {took:.1f} s, {errors} calls failed" + (
        "" if has_lock else ", and the lock's holder is fenced"
    )


main(case, "etcd etcdctl nft nsenter")
