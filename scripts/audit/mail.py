"""A Dovecot on every server, and clients that deliver to any of them and read from any other."""

import hashlib
import imaplib
import itertools
import random
import re
import shutil
import smtplib
import socket
import threading
import time

from common import HERE, IMAP_PORT, LMTP_PORT, MOUNT, NOBODY

SENDERS, READERS, REST_SECONDS = 10, 4, 0.2
FAILURES = (OSError, smtplib.SMTPException, imaplib.IMAP4.error, EOFError)


def configure(site):
    dir = site.work / "dovecot"
    shutil.copytree(HERE / "../../examples/dovecot", dir)
    settings = (HERE / "../../testing/mail/site.conf.in").read_text().format(
        format="maildir",
        overrides="disable_plaintext_auth = no",
        dir=dir,
        log=site.out / "dovecot.log",
        address="*",
        homes=f"{MOUNT}/mail%1u",
        uid=NOBODY,
        gid=NOBODY,
        password="audit",
        imap=IMAP_PORT,
        lmtp=LMTP_PORT,
    )
    (dir / "site.conf").write_text(settings)


def start(site):
    """Every Dovecot but the last uses the library."""
    dir = site.work / "dovecot"
    shutil.rmtree(dir / "run", ignore_errors=True)
    library = ["emberfs", "exec"] if site.node < len(site.servers) else []
    site.spawn("dovecot", *library, "dovecot", "-F", "-c", dir / "dovecot.conf")


def body(number):
    line = hashlib.sha256(str(number).encode()).hexdigest() + "\r\n"
    return (line * (15 + number * 37 % 105)).encode()


def deliver(host, user, number):
    client = smtplib.LMTP(host, LMTP_PORT, "observer")
    try:
        message = b"Subject: audit-%d\r\n\r\n" % number + body(number)
        client.sendmail("audit@example.org", [f"{user}@example.org"], message)
    finally:
        client.close()


def fetch(host, user):
    """Returns the UID and number of each message, and whether its body is right."""
    client = imaplib.IMAP4(host, IMAP_PORT)
    try:
        client.login(user, "audit")
        status, count = client.select()
        if status != "OK":
            raise EOFError(count)
        if count == [b"0"]:
            return []
        status, parts = client.fetch("1:*", "(UID BODY[])")
        parts = [part for part in parts if isinstance(part, tuple)]
        if status != "OK":
            raise EOFError(status)
        found = []
        for head, message in parts:
            subject = re.search(rb"Subject: audit-(\d+)", message)
            number = int(subject[1]) if subject else -1
            is_right = message.partition(b"\r\n\r\n")[2] == body(number)
            found.append((int(re.search(rb"UID (\d+)", head)[1]), number, is_right))
        return found
    finally:
        client.shutdown()


def use_mail(site):
    settings, now, numbers = site.settings(), site.clock(), itertools.count()
    users = [f"{volume}run{settings['run']}user{number}" for volume in range(3) for number in range(20)]
    socket.setdefaulttimeout(10)

    def send(host, user):
        number, begun = next(numbers), now()
        try:
            deliver(host, user, number)
            site.note("deliveries", user, number, host, begun, now(), None)
        except FAILURES as error:
            site.note("deliveries", user, number, host, begun, now(), repr(error))

    def read(host, user, name="fetches", tries=1):
        begun = now()
        try:
            found = fetch(host, user)
            site.note(name, user, host, begun, now(), found, None)
        except FAILURES as error:
            if tries == 1:
                return site.note(name, user, host, begun, now(), None, repr(error))
            time.sleep(2)
            read(host, user, name, tries - 1)

    def repeat(action):
        while now() < settings["start"] + settings["seconds"]:
            action(random.choice(site.servers), random.choice(users))
            time.sleep(REST_SECONDS)

    def together(function, arguments):
        threads = [threading.Thread(target=function, args=[argument]) for argument in arguments]
        for thread in threads:
            thread.start()
        for thread in threads:
            thread.join()

    time.sleep(max(settings["start"] - now(), 0))
    together(repeat, [send] * SENDERS + [read] * READERS)
    # A daemon may still restart now, when it first reads a part of its index that has rotted.
    together(lambda host: [read(host, user, "last-fetches", 2) for user in users], site.servers)
    site.note("mail-done")


VERBS = [use_mail]
