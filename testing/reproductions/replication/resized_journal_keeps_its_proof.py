#!/usr/bin/env python3
"""One of three servers is dead. The primary's config.toml has a new `journal_mb`, and its daemon crashes before the operator has reloaded it.
In the variant `reload` nothing crashes: the operator reloads the primary while its last replica is cut off for a few seconds.

Right: the volume goes on, since only a daemon has restarted (promise 61). Control: the new setting is `cache_mb`.
"""

import signal
import time

from fleet import Fleet, send
from rig import CONTROL, VARIANT, eventually, main, must, need, run, save, serves, until


def case():
    c = Fleet(3)
    c.volume("v")
    save("m1/v/mail", b"mail")
    c.kill(3)
    time.sleep(4)
    need(serves("m1/v"), "two copies do not serve")
    setting = "cache_mb" if CONTROL else "journal_mb"
    must(f"sed -i 's/^{setting} = .*/{setting} = 48/' {c.config(1)}")
    c.must(1, f"emberfs doctor --config {c.config(1)}")
    old = c.daemon(1)
    if VARIANT == "reload":
        c.cut(2, 1)
    send(old, signal.SIGTERM if VARIANT == "reload" else signal.SIGKILL)
    until("a new daemon", lambda: c.daemon(1) not in ([], old))
    c.heal()
    time.sleep(5)
    is_up = eventually(lambda: serves("m1/v"), 15)
    run("emberfs status m1 | head -2", show=True)
    return is_up, "the volume goes on" if is_up else "the volume still gives EIO 20 s after the daemon's restart"


main(case, "etcd etcdctl nft nsenter")
