#!/usr/bin/env python3
"""A server whose date is wrong must not break Dovecot's lock on a Maildir, since the date "need only be within the certificates' validity".

The date on server 3 is VARIANT seconds ahead, 180 by default. There is no other fault. Nine clients on three servers append to one inbox for 20 s.
Right: no UID is given to two messages, and each message is there once under the UID that APPEND gave it.
It is also right if the cluster refuses to call itself healthy with that date. In the control all dates agree.
"""

import collections
import itertools
import re
import time

import rig
import site3
from site3 import Imap


def case():
    try:
        site = site3.Site(["ada"], routing=False, skew=0 if rig.CONTROL else int(rig.VARIANT or 180))
    except rig.SetupFailed as error:
        if rig.CONTROL or "a healthy cluster" not in str(error):
            raise
        return True, "the cluster does not accept that date"
    site.lead("ada", 1)
    Imap(1, "ada").select("INBOX")
    given, numbers, end = collections.defaultdict(list), itertools.count(), time.monotonic() + 20

    def append(n):
        while time.monotonic() < end:
            try:
                client = Imap(n, "ada")
                for _ in range(20):
                    said = client.say("APPEND INBOX", site3.letter(subject := f"m{next(numbers)}"))
                    given[int(re.search(r"APPENDUID \d+ (\d+)", said)[1])].append(subject)
                client.close()
            except (OSError, site3.Refused):
                pass

    [thread.join() for thread in [rig.background(append, n) for n in site3.NODES * 3]]
    reader = Imap(1, "ada")
    reader.select("INBOX"), time.sleep(2), reader.select("INBOX")
    found = {uid: subject for uid, _, subject, _ in reader.fetch()}
    twice = sum(len(subjects) > 1 for subjects in given.values())
    moved = sum(found.get(uid) != subject for uid, subjects in given.items() for subject in subjects)
    damage = sum("Log synchronization error" in line or "Broken file" in line for line in site.complaints())
    site[3].run("emberfs status --cluster", show=True)
    return not twice and not moved, (
        f"{twice} UIDs were given twice, {moved} of {sum(map(len, given.values()))} messages are not under their UID, "
        f"and Dovecot logged damage {damage} times"
    )


rig.main(case, "dovecot etcd nsenter cc")
