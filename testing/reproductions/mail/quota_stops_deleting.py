#!/usr/bin/env python3
"""MB1. Ada's volume is over its quota of bytes, and she deletes her mail, one message in each session.

Right: all of it goes. In the control the quota is one of files.
"""

import contextlib

import rig
import site3

# Dovecot's log of so many expunges needs a new block.
COUNT = 30


def case():
    site = site3.Site(["ada"], routing=False)
    for number in range(COUNT):
        rig.need(site3.deliver(1, ["ada"], f"m{number}")[0].startswith("250"), "a delivery failed")
    rig.need(len(site3.subjects(1, "ada")) == COUNT, "her mail is missing")
    site[1].must(f"emberfs volume set {site.volumes[0]} {'--quota-files 1' if rig.CONTROL else '--quota-bytes 1000'}")
    for uid in range(1, COUNT + 1):
        try:
            with contextlib.closing(site3.Imap(1, "ada")) as client:
                client.select("INBOX"), client.ask(rf"UID STORE {uid} +FLAGS \Deleted"), client.ask("EXPUNGE")
        except (ConnectionError, site3.Refused) as error:
            return f"message {uid} cannot be deleted: {error!r}"
    return site[1].run(f"grep -rl --exclude='dovecot*' ^Subject: {site3.home('ada')}")[1]


rig.check(case, tools="dovecot etcd nsenter")
