#!/usr/bin/env python3
"""ML12. While ada's volume is over its quota, her clients copy messages into a folder, which takes only room in Dovecot's own files.
When there is room again, she appends to it.

Right: no UID of that folder ever stands for two messages. At the quota she can still read her inbox, and a delivery is put
off in words. In the control there is always room.
"""

import contextlib
import re
import time

import rig
import site3

COUNT = 30


def session(folder):
    client = site3.Imap(1, "ada")
    client.select(folder)
    return client


def case():
    site = site3.Site(["ada"], routing=False)
    client, seen = session("INBOX"), {}
    client.ask("CREATE Work")
    for number in range(COUNT):
        client.ask("APPEND INBOX", site3.letter(f"m{number}"))
    client.close()
    # Two seconds after a folder's last change, Dovecot records that it has seen all. At the quota it could not (MB1).
    session("INBOX"), time.sleep(3), session("INBOX")

    def look():
        for uid, _, subject, _ in session("Work").fetch():
            seen.setdefault(uid, set()).add(subject)

    for number in range(COUNT):
        client = session("INBOX")
        site[1].must(f"emberfs volume set {site.volumes[0]} --quota-bytes {'1G' if rig.CONTROL else 1000}")
        with contextlib.suppress(OSError, site3.Refused):
            if given := re.search(r"COPYUID \d+ \d+ (\d+)", client.say(f"UID COPY {number + 1} Work")):
                seen.setdefault(int(given[1]), set()).add(f"m{number}")
        if number == COUNT - 1 and not rig.CONTROL:
            if not (said := site3.deliver(1, ["ada"], "late")[0]).startswith("452") or len(site3.subjects(1, "ada")) != COUNT:
                return f"the inbox cannot be read at the quota, or a delivery got {said}"
        site[1].must(f"emberfs volume set {site.volumes[0]} --quota-bytes 1G")
        given = re.search(r"APPENDUID \d+ (\d+)", session("INBOX").say("APPEND Work", site3.letter(f"new{number}")))
        seen.setdefault(int(given[1]), set()).add(f"new{number}")
        look()
    wrong = [f"UID {uid} stood for {subjects}" for uid, subjects in seen.items() if len(subjects) > 1]
    print(*site.complaints()[:6], sep="\n")
    rig.need_hit(wrong or rig.CONTROL or b"under a lock file" in rig.contents("node1.log"), "no change met the quota under a lock")
    return wrong


rig.check(case, tools="dovecot etcd nsenter")
