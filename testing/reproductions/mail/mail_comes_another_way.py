#!/usr/bin/env python3
"""Mail must be treated alike however it comes in. Server 2 leads ada's volume, and her mail comes to server 1. There is no fault.

VARIANT is a way, a comma and Dovecot's version. In the control the mail comes by LMTP to server 2.
  socket    ML1. It comes by the Unix socket, as from a mail server on that machine. Right: it is stored, under her whole address.
  misnamed  The same, but emberfs-hosts has a name for server 2. Right: it is not bounced.
  address   ML6. It is for her whole address. Right: `Delivered-To` has that address, which Sieve needs for a vacation reply.
  lda       ML8. It comes by the example's `lda`. Right: her Sieve script runs.
"""

import smtplib
from pathlib import Path

import rig
import site3

WAY, VERSION = rig.VARIANT.split(",")


def case():
    site = site3.Site(["ada"], version=VERSION)
    site.lead("ada", 2)
    site3.wait_until_all_answer()
    if WAY == "lda":
        site[2].must("doveadm mailbox create -u ada Work")
        site[2].must("""doveadm sieve put -u ada -a main <<<'require "fileinto"; fileinto "Work";'""")
    if WAY == "misnamed":
        Path(f"{site[1].dir}/etc/emberfs-hosts").write_text("1=10.0.0.1\n2=mail2\n")

    if WAY == "lda" and not rig.CONTROL:
        site[1].must(f"chown vmail /run/dovecot/stats-writer {rig.WORK}/dovecot1.log")
        site[1].must("setpriv --reuid vmail --regid vmail --clear-groups /etc/dovecot/lda -d ada <<<'Subject: m'")
    else:
        place = "10.0.0.2" if rig.CONTROL else "10.0.0.1" if WAY == "address" else f"/proc/{site[1].init}/root/run/dovecot/lmtp"
        try:
            smtplib.LMTP(place, 24, "mx", timeout=40).sendmail("bob@example.net", "ada@example.org", site3.letter("m"))
        except smtplib.SMTPRecipientsRefused as error:
            return WAY == "misnamed" and error.recipients["ada@example.org"][0] == 451, f"it was refused: {error.recipients}"
        rig.need_hit(WAY == "misnamed" or rig.eventually(lambda: b" save: " in rig.contents("dovecot2.log"), 20), "not routed")

    client = site3.Imap(2, "ada")
    client.select("Work" if WAY == "lda" else "INBOX")
    headers = [text.decode() for *_, text in client.fetch("HEADER")]
    expected = "Subject: m" if WAY == "lda" else "Delivered-To: ada@example.org"
    return len(headers) == 1 and expected in headers[0], f"{client.folder} has {headers}"


rig.main(case, "dovecot etcd nsenter setpriv")
