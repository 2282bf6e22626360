#!/usr/bin/env python3
"""ML12. With Maildir, eight IMAP clients of two users append, move, expunge and list, while their volumes are over quota half of the time.

The variant `ext4` has that file system in place of emberfs, and fills it.
Right: under one UIDVALIDITY no UID stands for two messages, and each confirmed message that no client has deleted is listed
at the end. It also says whether the missing ones have a file. In the control there is always room.
"""

import contextlib
import itertools
import random
import re
import threading
import time

import rig
import site3

USERS, FOLDERS, ROUNDS, IS_EXT4 = ["ada", "bea"], ["INBOX", "A", "B"], 80, "ext4" in rig.VARIANT
subjects, confirmed, deleted, numbers, stop = {}, set(), set(), itertools.count(), threading.Event()


def note(client, validity, uid, subject):
    subjects.setdefault((client.user, client.folder, validity, uid), set()).add(subject)


def step(client):
    client.select(random.choice(FOLDERS))
    found = [(uid, subject) for uid, _, subject, _ in client.fetch() if subject]
    for uid, subject in found:
        note(client, client.validity, uid, subject)
    if len(found) < 10:
        subject = f"m{next(numbers)}"
        said = client.say(f"APPEND {client.folder}", f"Subject: {subject}\r\n\r\nHello\r\n".encode())
        confirmed.add(subject)
        if given := re.search(r"APPENDUID (\d+) (\d+)", said):
            note(client, int(given[1]), int(given[2]), subject)
    elif random.random() < 0.7:
        client.ask(f"UID MOVE {random.choice(found)[0]} {random.choice([it for it in FOLDERS if it != client.folder])}")
    else:
        uid, subject = random.choice(found)
        deleted.add(subject)
        client.ask(rf"UID STORE {uid} +FLAGS \Deleted"), client.ask(f"UID EXPUNGE {uid}")


def work(user):
    while not stop.is_set():
        with contextlib.suppress(OSError, site3.Refused), contextlib.closing(site3.Imap(2, user)) as client:
            while not stop.is_set():
                step(client)
        time.sleep(0.1)


def set_room(site, has_room):
    if not IS_EXT4:
        site[1].must(f"emberfs volume set {' '.join(site.volumes)} --quota-bytes {'1G' if has_room else 1000}")
    elif has_room:
        rig.must("rm -f local/filler*")
    else:  # It goes on taking what Dovecot frees, as other users would.
        rig.run("fallocate -l 1G local/filler; timeout 0.5 sh -c 'while :; do cat /dev/zero >>local/filler2; done'")
    time.sleep(0.7 if has_room else 0.5 * (not IS_EXT4))


def case():
    site = site3.Site(USERS, routing=not IS_EXT4, **site3.ON_EXT4 if IS_EXT4 else {})
    for user in USERS:
        with contextlib.closing(site3.Imap(1, user)) as client:
            for folder in FOLDERS:
                folder == "INBOX" or client.ask(f"CREATE {folder}"), client.select(folder)
    threads = [rig.background(work, user) for user in USERS * 4]
    for _ in range(ROUNDS):
        set_room(site, rig.CONTROL), set_room(site, True)
    stop.set(), [it.join(15) for it in threads]
    rig.need(len(subjects) > 100, "the clients did too little")

    twice = {key: found for key, found in subjects.items() if len(found) > 1}
    missing = confirmed - deleted - {it for user in USERS for folder in FOLDERS for it in site3.subjects(1, user, folder)}
    stored = site[1].must(f"grep -rh --exclude='dovecot*' ^Subject: {' '.join(site.volumes)}").split()
    shared = {subject for found in twice.values() for subject in found}
    print(*list(twice.items())[:5], sep="\n")
    return not (twice or missing), (
        f"{len(twice)} of {len(subjects)} UIDs stood for two messages; {len(missing)} of {len(confirmed)} messages are not listed, "
        f"of which {len(missing & set(stored))} have a file, and {len(missing & shared)} shared a UID"
    )


rig.main(case, "dovecot etcd mkfs.ext4 nsenter")
