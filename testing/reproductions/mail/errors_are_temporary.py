#!/usr/bin/env python3
"""No error that emberfs can give may make a mail server of the examples bounce a message.

The store is a tmpfs, and fail.c fails one step of a delivery with one error. A message is sent for each step and error.
VARIANT is postfix, exim, opensmtpd or cyrus. For Dovecot it is maildir, mdbox, or sieve, which files the mail into a folder.
Right: each message is put off, or is in the store. In the control nothing fails.
"""

import errno
import functools
import itertools
import os
import re
import smtplib
from pathlib import Path

import rig
import servers
import site3

STEPS = "all stat mkdir open read write sync close publish".split()
ERRORS = "EIO ENOTCONN EACCES EPERM ENOSPC EDQUOT ENFILE ESTALE".split()
# How to start each, and its log's words for a message that it has delivered, put off and bounced.
MTAS = {
    "postfix": (site3.start_postfix, {"status=sent": "2", "status=deferred": "4", "status=bounced": "5"}),
    "exim": (servers.start_exim, {" => ": "2", " == ": "4", " ** ": "5"}),
    "opensmtpd": (servers.start_opensmtpd, {"result=Ok": "2", "result=TempFail": "4", "result=PermFail": "5"}),
}
KIND = rig.VARIANT


def by_smtp(subject, begin_fault):
    """The first digit of the status of the first attempt to deliver."""
    begin_fault()
    said, signs = site3.deliver(1, ["ada@example.org"], subject, port=25)[0], MTAS[KIND][1]
    rig.need(said.startswith("250"), said)
    pattern = re.search(r"[\w-]{6,}$|\w+(?= Message)", said)[0] + f".*?({'|'.join(map(re.escape, signs))})"

    def outcome():
        return re.search(pattern, rig.contents(f"{KIND}1.log").decode())

    rig.until(f"the delivery of {subject}", outcome)
    return signs[outcome()[1]]


def by_lmtp(subject, begin_fault):
    """The fault begins after the greeting, since Cyrus disables a service whose workers cannot start."""
    link = smtplib.LMTP("10.0.0.1", 24, "test")
    begin_fault()
    try:
        link.sendmail("test@example.org", subject, site3.letter(subject))
        return "2"
    except smtplib.SMTPRecipientsRefused as error:
        return str(error.recipients[subject][0])[0]
    except smtplib.SMTPResponseException as error:
        return str(error.smtp_code)[0]
    except smtplib.SMTPServerDisconnected:
        return "4"
    finally:
        link.close()


def start_site(users):
    if KIND == "cyrus":
        return servers.cyrus_site(users, local=True)
    if KIND in ("exim", "opensmtpd"):
        servers.install(KIND)
    format, volumes = "mdbox" if KIND == "mdbox" else "maildir", [f"{site3.MOUNT}/mail"]
    new_workers = "service lmtp {\n  service_count = 1\n}"  # One that is already running lacks fail.so.
    return site3.Site(users, format, routing=False, local=True, library=(), volumes=volumes, extra=new_workers)


def case():
    faults = {
        f"{step}-{error.lower()}": f"{step} {getattr(errno, error)}" for step, error in itertools.product(STEPS, ERRORS)
    }
    # LMTP gets a user for each fault, so that none meets what an earlier one has left behind.
    machine = start_site(users := ["before", *faults, "after"])[1]
    rig.must(f"cc -w -shared -fPIC -o fail.so {Path(__file__).resolve().parent}/fail.c")
    # The servers clear their workers' environment. This /etc is the site's own overlay.
    rig.must(f"mountpoint /etc && echo {rig.WORK}/fail.so >/etc/ld.so.preload")
    machine.must("mkdir -m 777 /run/fault")
    if KIND in MTAS:
        MTAS[KIND][0](machine)
    if KIND == "sieve":
        for user in users:
            (home := Path(site3.home(user).replace(site3.MOUNT, "local"))).mkdir(parents=True)
            (home / ".dovecot.sieve").write_text('require ["fileinto", "mailbox"]; fileinto :create "Lists";')
        rig.must("chown -R vmail: local/mail")
    send, control = by_smtp if KIND in MTAS else by_lmtp, Path(f"/proc/{machine.init}/root/run/fault")
    outcomes = {}
    for subject in users:
        fault = "none" if rig.CONTROL else faults.get(subject, "none")
        outcomes[subject] = send(subject, functools.partial(os.symlink, fault, control / "now"))
        os.unlink(control / "now")
    for step in STEPS:
        print(step, *(outcomes[f"{step}-{error.lower()}"] for error in ERRORS))
    rig.need(outcomes["before"] == outcomes["after"] == "2", "a delivery failed without a fault")
    rig.need(rig.CONTROL or "2" not in (outcomes["open-eio"], outcomes["sync-eio"]), "the faults had no effect")
    stored = rig.must("grep -rah ^Subject: local").split()
    lost = [it for it, status in outcomes.items() if status != "4" and (status != "2" or it not in stored)]
    return not lost, f"{len(lost)} of {len(outcomes)} messages were bounced or lost: {lost}"


rig.main(case, "dovecot nsenter")
