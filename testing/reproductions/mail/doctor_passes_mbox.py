#!/usr/bin/env python3
"""TL4d. `emberfs doctor` must fail beside a Dovecot that keeps mbox on the mount, and warn of mdbox. Mail elsewhere is not its business."""

import rig
import site3

VERDICTS = {
    "mbox:~/mail:INBOX=~/inbox": "FAIL",
    f"mbox:{site3.MOUNT}/mail/%u": "FAIL",
    "mdbox:~/mdbox": "warn",
    "mbox:/var/mail/%u": None,
    "maildir:~/Maildir": None,
    "mbox:~/mail\nnamespace inbox {\n inbox = yes\n}": "FAIL",
    "mbox:~/mail\nnamespace inbox {\n location = maildir:~/Maildir\n}": None,
}


def case():
    machine, wrong = site3.Site(["ada"], routing=False)[1], []
    for location, expected in VERDICTS.items():
        machine.must(f"echo 'mail_location = {location}' >>/etc/dovecot/site.conf")
        lines = machine.run("emberfs doctor")[1].splitlines()
        if (found := next((line.split()[0] for line in lines if "use Maildir" in line), None)) != expected:
            wrong.append(f"{location}: {found}")
    return wrong


rig.check(case, tools="dovecot etcd nsenter")
