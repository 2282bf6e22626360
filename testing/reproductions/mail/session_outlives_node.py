#!/usr/bin/env python3
"""Dovecot's workers must be killed when their node ends under them, or else go on working rightly.

VARIANT is FORMAT-FAULT-WAY. The fault is `killed` (the supervisor is killed, and started again after 2 s, as the unit does) or `restart`
(as `systemctl restart emberfs`). The way is `library` or `mount`. Node 2 leads the volume. A client has the inbox selected on node 1,
and sends nothing until that node is healthy again. Then a message is delivered on node 2, and the client sends NOOP for 10 s.
Four other clients on node 1 send NOOP throughout.
Right: the first client's session ends or shows the message, and no worker logs EIO. In the control the daemon is killed instead of the node.
"""

import contextlib
import signal
import time

import rig
import site3
from site3 import Imap, Refused

FORMAT, FAULT, WAY = (rig.VARIANT or "maildir-killed-library").split("-")


def poll(client):
    with contextlib.suppress(OSError):
        while True:
            with contextlib.suppress(Refused):
                "* NO" in client.say("NOOP") and time.sleep(0.05)


def case():
    site = site3.Site(["ada"], FORMAT, routing=False, library=site3.NODES if WAY == "library" else [])
    site.lead("ada", 2)
    rig.need(site3.deliver(2, ["ada"], "old")[0].startswith("250"), "no delivery")
    sleeper, *pollers = clients = [Imap(1, "ada") for _ in range(5)]
    [client.select("INBOX") for client in clients]
    time.sleep(2)
    [rig.background(poll, client) for client in pollers]
    time.sleep(0.5)
    if rig.CONTROL:
        site[1].signal("daemon", signal.SIGKILL), time.sleep(2)
    else:
        site[1].signal("supervisor", signal.SIGKILL if FAULT == "killed" else signal.SIGTERM)
        rig.until("the node's end", lambda: not site[1].pids("supervisor"))
        site[1].signal("emberfs-invalidator", signal.SIGKILL)
        time.sleep(2), site[1].start_node(), site[1].wait_for_mount()
    site.wait_until_healthy()
    rig.need(site3.deliver(2, ["ada"], "new")[0].startswith("250"), "no delivery")
    # The first fsync reports a write that an ended worker has lost, and would end the new session.
    site[1].run(f"sync {site3.home('ada')}/Maildir/dovecot*")
    fresh = Imap(1, "ada")
    fresh.select("INBOX")
    rig.need(len(fresh.fetch()) == 2, "a new session does not see both messages")

    def has_seen():
        try:
            sleeper.ask("NOOP")
            return "2" in sleeper.say("UID SEARCH ALL").splitlines()[0].split()
        except Refused:
            return False
        except OSError:
            return True

    is_right = rig.eventually(has_seen, 10)
    errors = [line for line in site.complaints() if "Input/output error" in line]
    damage = [line for line in site.complaints() if "duplicate transaction log" in line]
    print(*(line[:240] for line in errors[:2] + damage[:1]), sep="\n")
    return is_right and not errors, (
        f"the session {'ended or saw the message' if is_right else 'lives on and does not see the message'}, "
        f"and workers logged EIO {len(errors)} times"
    )


rig.main(case, "dovecot etcd nsenter")
