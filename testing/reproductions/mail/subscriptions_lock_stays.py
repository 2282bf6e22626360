#!/usr/bin/env python3
"""A lock file of a Dovecot worker must end with its node.

Clients on node 1 subscribe and unsubscribe without pause. That machine loses power while `subscriptions.lock` exists. A client on node 2 then sends SUBSCRIBE.
With the VARIANT `mbox`, the clients append to an mbox instead, which has a lock of any kind at that moment, and a message is delivered on node 2.
Right: the command succeeds within 10 s, which is twice the limit of promise 5. In the control the machine loses power while the lock file does not exist.
"""

import contextlib
import signal
import time

import rig
import site3
from site3 import Imap

IS_MBOX = rig.VARIANT == "mbox"
LOCK = site3.home("ada") + ("/inbox.lock" if IS_MBOX else "/Maildir/subscriptions.lock")
TAKE_MBOX = f"""python3 -c 'import fcntl; fcntl.lockf(open("{site3.home("ada")}/inbox"), fcntl.LOCK_SH | fcntl.LOCK_NB)'"""
IS_LOCKED = f"test -e {LOCK}" + f" || {TAKE_MBOX} 2>&1 | grep -q BlockingIOError" * IS_MBOX


def work(client):
    with contextlib.suppress(OSError):
        while True:
            client.ask("APPEND INBOX", site3.letter("x")) if IS_MBOX else (
                client.ask("SUBSCRIBE A"),
                client.ask("UNSUBSCRIBE A"),
            )
            time.sleep(0.005)


def case():
    site = site3.Site(["ada"], "mbox" if IS_MBOX else "maildir", routing=False)
    site.lead("ada", 2)
    other = Imap(2, "ada", limit=135)
    other.ask("CREATE A"), other.ask("CREATE B"), other.ask("STATUS INBOX (MESSAGES)")
    rig.background(work, Imap(1, "ada"))
    for _ in range(200):
        time.sleep(0.05), site[1].signal("dovecot/imap$", signal.SIGSTOP)
        if (site[2].run(f"sleep 0.05; {IS_LOCKED}")[0] == 0) != rig.CONTROL:
            break
        site[1].signal("dovecot/imap$", signal.SIGCONT)
    else:
        rig.need_hit(False, "the moment did not come")
    site[1].power_off()
    began = time.monotonic()
    try:
        said = site3.deliver(2, ["ada"], "y", limit=135)[0] if IS_MBOX else other.say("SUBSCRIBE B")
    except (OSError, site3.Refused) as error:
        said = f"failed: {error}"
    took = time.monotonic() - began
    return took < 10 and ("a OK" in said or said.startswith("250")), f"after {took:.1f} s: {said[-80:]}"


rig.main(case, "dovecot etcd nsenter")
