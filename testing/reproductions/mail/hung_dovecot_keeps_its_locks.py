#!/usr/bin/env python3
"""ML4. Server 1 leads ada's volume, and its Dovecot hangs while a worker has her Maildir locked. Its node is sound.

Right: her mail is soon delivered through server 2, and does not wait two minutes. In the control no worker has the lock.
"""

import contextlib
import os
import signal

import rig
import site3


def case():
    site = site3.Site(["ada"])
    site.lead("ada", 1)
    site3.wait_until_all_answer()
    lock = f"{site3.home('ada')}/Maildir/dovecot-uidlist.lock"

    def keep_delivering():
        with contextlib.suppress(OSError):
            while True:
                site3.deliver(1, ["ada"], "m")

    def hangs_under_the_lock():
        pids = site[1].signal(r"\S*dovecot", signal.SIGSTOP)
        if rig.CONTROL or site[2].run(f"test -e {lock}")[0] == 0:
            return True
        for pid in pids:
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal.SIGCONT)

    for _ in range(0 if rig.CONTROL else 4):
        rig.background(keep_delivering)
    rig.need_hit(rig.eventually(hangs_under_the_lock, 30), "no worker hung under the lock")
    rig.until("server 2 to notice", lambda: (log := rig.contents("dovecot2.log")).count(b"10.0.0.1 does not") > log.count(b"10.0.0.1 is back"))
    try:
        (said,) = site3.deliver(2, ["ada"], "last", limit=80)
    except OSError as error:
        said = repr(error)
    return said.startswith("250"), f"the delivery got {said}"


rig.main(case, "dovecot etcd nsenter ss")
