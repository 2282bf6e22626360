#!/usr/bin/env python3
"""With `examples/dovecot`, mail for grace@example.net must never reach the other account `grace`.

Her line in `users` has `allow_nets`, which keeps her logins to one network. One message is sent by LMTP to each server.
There is no fault. Right: only the domain that site.conf names is ever dropped.
The control leaves that field out.
"""

import time
from pathlib import Path

import rig
import site3

OWNER, NAMESAKE = "grace@example.net", "grace"


def case():
    site = site3.Site([OWNER, NAMESAKE])
    field = "" if rig.CONTROL else "allow_nets=192.168.0.0/24"
    for machine in site:
        users = Path(machine.dir) / "etc/users"
        users.write_text(users.read_text().replace("\n", f"{field}\n", 1))
    time.sleep(2.5)  # Dovecot looks at the file once a second.
    for n in site3.NODES:
        print(site3.deliver(n, [OWNER], f"by{n}"))
    client = site3.Imap(1, NAMESAKE)
    client.select("INBOX")
    strays = [subject for _, _, subject, _ in client.fetch()]
    own = len(site[1].must(f"doveadm search -u {OWNER} all").splitlines())
    return not strays, f"the owner has {own} of 3 messages, and the other user has {strays}"


rig.main(case, "dovecot etcd nsenter")
