#!/usr/bin/env python3
"""An EXPUNGE or STORE that Dovecot answers with OK must take effect, also if mail arrives meanwhile.

Dovecot has the example's settings. The command writes its request to the index log, and then finds `dovecot-uidlist.lock` taken.
Its worker is paused, and the lock becomes free. A client that has not selected the folder appends a message, and LMTP delivers another.
The control delivers both by LMTP.

VARIANT is a list of words, such as local,store:
  local, mount  a local tmpfs without emberfs, or the bare mount. The default is the library.
  store         sets a flag in place of the expunge.
  load          no pause and no planted lock. For 40 s, seven clients flag and expunge, each its own messages.
                Three others log in, append one message and leave, again and again. In the control they deliver by LMTP.
  routing       with load, keeps the example's routing, so that one server has all sessions.
"""

import itertools
import random
import re
import signal
import struct
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import rig
from site3 import Imap, Site, deliver, home, letter

WORDS, numbers = rig.VARIANT.split(","), itertools.count()


def send(n):
    said = deliver(n, ["ada"], f"m{next(numbers)}")[0]
    rig.need(said.startswith("250"), said)


def append(client):
    send(client.n) if rig.CONTROL else client.ask("APPEND INBOX", letter(f"m{next(numbers)}"))


def search(client, what):
    return set(map(int, re.search(r"\* SEARCH(.*)", client.say(f"UID SEARCH {what}"))[1].split()))


def session(n):
    client = Imap(n, "ada")
    client.select("INBOX")
    return client


def once(site):
    def read(name):
        site[1].must(f"cat {maildir}/{name} >{rig.WORK}/copy || true")
        return Path("copy").read_bytes()

    def show(moment):
        index = read("dovecot.index")
        print(
            f"{moment}: cur has {len(site[1].must(f'ls {maildir}/cur').split())} files, the log has {len(read('dovecot.index.log'))} bytes,",
            "and dovecot.index has tail {} and head {}".format(*struct.unpack_from("<II", index, 64))
            if index
            else "and there is no dovecot.index",
        )

    maildir, client = f"{home('ada')}/Maildir", session(1)
    for i in range(150):  # A new process rewrites dovecot.index if that is 8 KiB behind the log.
        client.ask(f"UID STORE 2 {'+-'[i % 2]}FLAGS (\\Seen)")
    client.ask("UID STORE 1 +FLAGS (\\Deleted)")
    show("before")
    size = len(read("dovecot.index.log"))
    lock = f"{maildir}/dovecot-uidlist.lock"
    holder = subprocess.Popen(
        site[1].line(f"python3 -c \"import os; open('{lock}', 'x'); input(); os.unlink('{lock}')\""),
        shell=True,
        stdin=subprocess.PIPE,
    )
    rig.until("the lock", lambda: site[1].run(f"test -e {lock}")[0] == 0)
    client.socket.sendall(b"a UID STORE 1 +FLAGS (\\Flagged)\r\n" if "store" in WORDS else b"a UID EXPUNGE 1\r\n")
    rig.until("the request", lambda: len(read("dovecot.index.log")) > size)
    time.sleep(0.3)
    site[1].signal(r"dovecot/imap$", signal.SIGSTOP)
    holder.communicate(b"\n")
    show("requested")
    append(Imap(2, "ada")), show("first message")
    send(3), show("second message")
    site[1].signal(r"dovecot/imap$", signal.SIGCONT)
    print(*[line for line, _ in client.finish()], sep="\n")
    return len(search(session(2), "UID 1 UNFLAGGED")), 1


def under_load(site):
    def sender(n):
        while time.monotonic() < end:
            append(own := Imap(n, "ada"))
            own.close(), time.sleep(random.random() / 10)

    def reader(i):
        client = session(i % 3 + 1)
        while time.monotonic() < end:
            client.ask("NOOP"), time.sleep(0.01)
            for uid in sorted(uid for uid in search(client, "ALL") - expunged - flagged if uid % 7 == i)[:20]:
                if uid % 4:
                    (
                        client.ask(f"UID STORE {uid} +FLAGS (\\Deleted)"),
                        client.ask(f"UID EXPUNGE {uid}"),
                        expunged.add(uid),
                    )
                else:
                    client.ask(f"UID STORE {uid} +FLAGS (\\Flagged)"), flagged.add(uid)

    filler = session(1)
    for _ in range(10):
        filler.ask("COPY 1:* INBOX")
    filler.close()
    end, expunged, flagged = time.monotonic() + 40, set(), set()
    with ThreadPoolExecutor(10) as pool:
        [
            job.result()
            for job in [pool.submit(sender, n) for n in (1, 2, 3)] + [pool.submit(reader, i) for i in range(7)]
        ]
    other = session(2)
    left, plain = search(other, "ALL") & expunged, search(other, "UNFLAGGED") & flagged
    print(
        f"not expunged: {sorted(left)}, of which {sorted(left & search(other, 'DELETED'))} have \\Deleted. Not flagged: {sorted(plain)}"
    )
    return len(left) + len(plain), 2 * len(expunged) + len(flagged)


def case():
    local = "local" in WORDS
    site = Site(
        ["ada"],
        routing="routing" in WORDS,
        local=local,
        library=() if local or "mount" in WORDS else (1, 2, 3),
    )
    for _ in range(3):
        send(1)
    lost, commands = (under_load if "load" in WORDS else once)(site)
    print(*site.complaints()[:20] or ["Dovecot logged no error or warning"], sep="\n")
    return not lost, f"{lost} of {commands} commands that ended with OK had no effect"


rig.main(case, "dovecot etcd nsenter")
