#!/usr/bin/env python3
"""ML11. With mdbox, twelve IMAP clients of two users append, flag and expunge for a minute. Every second, half of the workers are killed.

The variant `ext4` has that file system in place of emberfs, and no node at all. With `term` half of the kills are by SIGTERM,
as from `doveadm kick`. Right: no message is left whose EXPUNGE was answered OK. In the control nothing is killed.
"""

import contextlib
import itertools
import os
import random
import re
import signal
import threading
import time

import rig
import site3

USERS, FOLDERS, SECONDS = ["ada", "bea"], ["INBOX", "A", "B"], 60
expunged, numbers, stop = {}, itertools.count(), threading.Event()


def work(user):
    while not stop.is_set():
        with contextlib.suppress(OSError, site3.Refused), contextlib.closing(site3.Imap(1, user, limit=10)) as client:
            client.select(random.choice(FOLDERS))
            while not stop.is_set():
                subject = f"m{next(numbers)}"
                said = client.say(f"APPEND {client.folder}", f"Subject: {subject}\r\n\r\nHello\r\n".encode())
                uid = re.search(r"APPENDUID \d+ (\d+)", said)[1]
                if "\\Deleted" in client.say(rf"UID STORE {uid} +FLAGS \Deleted"):
                    expunged[subject] = client.say(f"UID EXPUNGE {uid}")
        time.sleep(0.05)


def all_subjects():
    with contextlib.suppress(OSError, site3.Refused):
        return [it for user in USERS for folder in FOLDERS for it in site3.subjects(1, user, folder)]


def case():
    site = site3.Site(USERS, "mdbox", routing=False, **site3.ON_EXT4 if "ext4" in rig.VARIANT else {})
    for user in USERS:
        site.lead(user, 1)
        with contextlib.closing(site3.Imap(1, user)) as client:
            for folder in FOLDERS:
                folder == "INBOX" or client.ask(f"CREATE {folder}"), client.select(folder)
            for _ in range(300):  # So that a rebuild takes a moment.
                client.ask("APPEND INBOX", b"Subject: old\r\n\r\nHello\r\n")
    threads = [rig.background(work, user) for user in USERS * 6]
    for second in range(SECONDS):
        time.sleep(1)
        number = signal.SIGTERM if second % 2 and "term" in rig.VARIANT else signal.SIGKILL
        workers = [] if rig.CONTROL else site[1].pids(r"\S*dovecot/imap$")
        for pid in random.sample(workers, len(workers) // 2):
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, number)
    stop.set(), [it.join(15) for it in threads]
    rig.need(left := rig.first_result(all_subjects, 20), "the mail cannot be read")
    back = [it for it in left if it in expunged]
    print(*[f"{it}: {expunged[it]!r}" for it in back[:8]], sep="\n")
    rig.need(len(expunged) > 200, "the clients did too little")
    return not back, f"{len(back)} of {len(expunged)} messages whose EXPUNGE got OK are still there"


rig.main(case, "dovecot etcd mkfs.ext4 nsenter")
