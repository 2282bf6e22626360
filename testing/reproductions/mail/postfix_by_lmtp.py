#!/usr/bin/env python3
"""Postfix must be able to hand its mail to Dovecot, with the line that docs/mail.md adds to `examples/postfix`.

The account `ada` has no domain, as in docs/deploy.md. `grace@example.net` has one, and `grace` is somebody else.
The same holds for `alan`, `edsger@example.net` and `edsger`, but the lines of the first two end after the password.
Right: each message is in its own account's inbox, and was stored by the primary of that account's volume.
Dovecot refuses an address that has no account, and Postfix keeps that message. In the control, `ada` and `alan` are in that domain too.
"""

import re
import time
from pathlib import Path

import rig
import site3

OTHER = "@example.net"
OWN = OTHER if rig.CONTROL else "@example.org"
DOMAINS = {"ada": OWN, "grace": OTHER, "alan": OWN, "edsger": OTHER, "nobody": OWN}
NAMES = list(DOMAINS)
OWNERS = ["ada" + OTHER * rig.CONTROL, "grace" + OTHER, "alan" + OTHER * rig.CONTROL, "edsger" + OTHER]
NAMESAKES = ["grace", "edsger"]


def inbox(user):
    client = site3.Imap(1, user)
    client.select("INBOX")
    return [subject for _, _, subject, _ in client.fetch()]


def send(name):
    def outcome():
        return re.search(rf"to=<{name}@.*status=(\w+).*", rig.contents("postfix1.log").decode())

    rig.need(site3.deliver(1, [name + DOMAINS[name]], name, port=25)[0].startswith("250"), "Postfix refused a message")
    rig.until("the delivery", outcome)
    print(outcome()[0])
    return outcome()[1]


def case():
    site = site3.Site(OWNERS + NAMESAKES)
    for machine in site:
        users = Path(machine.dir) / "etc/users"
        text = re.sub(r"(?m)^((alan|edsger@).*secret):+", r"\1", users.read_text())
        # A delivery must get the account's own fields, as a login does.
        users.write_text(re.sub(r"(?m)^ada.*", r"\g<0>userdb_mail=maildir:~/Elsewhere", text))
    for user in OWNERS:
        site.lead(user, 2)
    time.sleep(2)  # Dovecot looks at the file once a second.
    line = re.search(r"virtual_transport = [\w:.]+", Path(f"{rig.PROJECT}/docs/mail.md").read_text())[0]
    listed = ", ".join(f"{name}{DOMAINS[name]}=yes" for name in NAMES)
    line += "\nvirtual_mailbox_domains = example.org, example.net"
    site3.start_postfix(site[1], extra=f"{line}\nvirtual_mailbox_maps = inline:{{ {listed} }}")
    outcomes = [send(name) for name in NAMES]
    inboxes = [inbox(user) for user in OWNERS + NAMESAKES]
    if outcomes != ["sent"] * 4 + ["deferred"] or inboxes != [[name] for name in NAMES[:4]] + [[], []]:
        return False, f"Postfix says {outcomes}, and the inboxes have {inboxes}"
    is_routed = rig.eventually(lambda: rig.contents("dovecot2.log").count(b"saved mail to INBOX") == 4, 30)
    return is_routed, f"all the mail arrived, {'and' if is_routed else 'but not'} on its primary"


rig.main(case, "dovecot etcd nsenter")
