#!/usr/bin/env python3
"""MF2. Node 1 leads a user's volume and is healthy, but its Dovecot does not serve. The variant is `stopped`, `killed` or `frozen`.

Right: within 20 s a login and a delivery work through server 2, and then a client in IDLE is disconnected.
Once that Dovecot is back, it gets the user again.
Control: it keeps running.
"""

import select
import signal
import socket

import rig
import site3

FAULTS = {
    "stopped": (r"\S*dovecot -F", signal.SIGTERM),
    "killed": (r"\S*dovecot", signal.SIGKILL),
    "frozen": (r"\S*dovecot", signal.SIGSTOP),
}


def is_served():
    try:
        site3.Imap(2, "ada", limit=3).select("INBOX")
        return site3.deliver(2, ["ada"], "m", limit=3)[0].startswith("250")
    except (OSError, site3.Refused):
        return False


def case():
    site = site3.Site(["ada"])
    site.lead("ada", 1)
    site3.wait_until_all_answer()

    def stored_by_primary():
        return site[2].run(f"ls {site3.home('ada')}/Maildir/{{new,cur}}")[1].count(".mail1,")

    rig.until("a delivery at the primary", lambda: is_served() and stored_by_primary())
    idler = site3.Imap(2, "ada")
    idler.socket.sendall(b"a IDLE\r\n")
    idler.read()
    program, number = FAULTS[rig.VARIANT]
    pids = [] if rig.CONTROL else site[1].signal(program, number)
    rig.need(pids or rig.CONTROL, "Dovecot's processes were not found")
    if pids and number != signal.SIGSTOP:
        rig.until("its port to close", lambda: socket.socket().connect_ex((site[1].address, 143)) != 0)
    if not rig.eventually(is_served, 20):
        return False, "server 2 served no login and delivery for 20 s"
    if pids and not select.select([idler.socket], [], [], 35)[0]:
        return False, "the client in IDLE is still connected"
    before = stored_by_primary()
    if number == signal.SIGSTOP:
        site[1].signal(program, signal.SIGCONT)
    elif pids:
        site[1].start_dovecot()
    is_back = rig.eventually(lambda: is_served() and stored_by_primary() > before + 1, 30)
    return is_back, f"server 2 served the user, who then {'went' if is_back else 'did not go'} back to server 1"


rig.main(case, "dovecot etcd nsenter")
