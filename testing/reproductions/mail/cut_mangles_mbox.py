#!/usr/bin/env python3
"""A cut of the network during an EXPUNGE must not damage the other messages of an mbox.

Dovecot has the project's example, with mbox. Server 1 expunges the first message, and is cut off while it moves the rest.
Right: server 2 then shows each other message once and whole. In the control nothing is cut.
"""

import collections
import contextlib
import time

import rig
import site3

COUNT = 300


def letter(number):
    return f"Subject: m{number}\r\n\r\n".encode() + b"".join(b"%d %60d\r\n" % (number, it) for it in range(3000))


def case():
    site = site3.Site(["ada"], "mbox", routing=False)
    site.lead("ada", 2)
    client = site3.Imap(2, "ada")
    for number in range(COUNT + 1):
        client.ask("APPEND INBOX", letter(number))
    client.close()
    (client := site3.Imap(1, "ada")).select("INBOX")
    client.ask("STORE 1 +FLAGS (\\Deleted)")
    client.socket.sendall(b"a EXPUNGE\r\n")
    site[2].must(f"while head -c 999 {site3.home('ada')}/inbox | grep -q 'Subject: m0'; do :; done")
    if not rig.CONTROL:
        site[1].cut(), time.sleep(5), site[1].heal()
    with contextlib.suppress(ConnectionError):
        client.finish()
    found = None
    for _ in range(4):  # Dovecot ends the first sessions, and repairs its index.
        with contextlib.suppress(ConnectionError, site3.Refused):
            (client := site3.Imap(2, "ada")).select("INBOX")
            found = client.fetch("")
    print(*[line[:260] for line in site.complaints()[:6]], sep="\n")
    if found is None:
        return False, "the mailbox cannot be read"
    whole = collections.Counter(text for *_, text in found)
    wrong = {number: whole[letter(number)] for number in range(1, COUNT + 1) if whole[letter(number)] != 1}
    mixed = len(set(whole) - set(map(letter, range(COUNT + 1))))
    moved = sum(uid != int(subject[1:]) + 1 for uid, _, subject, _ in found if subject)
    return not (wrong or mixed or moved), f"whole copies, where not 1: {wrong}. {mixed} mangled, {moved} with a new UID"


rig.main(case, "dovecot etcd nft nsenter")
