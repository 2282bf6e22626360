#!/usr/bin/env python3
"""Ada has IMAP sessions on server 1, which then loses her volume. They must end, so that her client is routed anew.

  move  ML9. The volume is moved. She and another user have hibernated sessions too, and a third user's account has been removed.
        Right: her active session ends. In the control she is alone.
  cut   ML5. The node is cut off from its peers and etcd, but its Dovecot is not. Right: her hibernated session ends, since it
        would hear of no mail. In the control the whole server is killed instead.
"""

import contextlib
import select
import time
from pathlib import Path

import rig
import site3

USERS = ["aaron", "abe", "ada"]


def hibernate(machine, users):
    clients = [site3.Imap(1, user) for user in users]
    for client in clients:
        client.select("INBOX"), client.socket.sendall(b"a IDLE\r\n"), client.read()
    rig.until("the hibernation", lambda: machine.must("ss -Htnp state established").count('"imap-hibernate"') == len(users))
    return clients


def ends(client):
    with contextlib.suppress(ConnectionError):
        while select.select([client.socket], [], [], 40)[0]:
            if not client.socket.recv(4096):
                return True
        return False
    return True


def case():
    site = site3.Site(USERS, extra="imap_hibernate_timeout = 1s")
    for user in USERS:
        site.lead(user, 1)
    site3.wait_until_all_answer()
    if rig.VARIANT == "cut":
        (client,) = hibernate(site[1], ["ada"])
        site[1].power_off() if rig.CONTROL else site[1].cut()
    else:
        others = [] if rig.CONTROL else [*hibernate(site[1], ["abe", "ada"]), site3.Imap(1, "aaron")]
        Path(f"{site[1].dir}/etc/users").write_text("abe:{PLAIN}secret::::::\nada:{PLAIN}secret::::::\n")
        time.sleep(2)  # Dovecot looks at the file once a second.
        client = site3.Imap(1, "ada")
        print(len(others), "other sessions:", site[1].must("doveadm who -1"))
        site.lead("ada", 2)
    return None if ends(client) else "her session is still on server 1"


rig.check(case, tools="dovecot etcd nft nsenter ss")
