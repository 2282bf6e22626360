#!/usr/bin/env python3
"""A node starts in the middle of a delivery, just after Sieve has looked for the user's script.

The store is a tmpfs, and stopped_node.c gives the `EACCES` of a stopped node until that moment.
With VARIANT `late` the node stops only after the recipient has been accepted.
Right: the message is put off, or is filed as the script says. In the control the node stays up.
"""

import os
import smtplib
from pathlib import Path

import rig
import site3


def case():
    new_workers = "service lmtp {\n  service_count = 1\n}"  # One that is already running lacks stopped_node.so.
    volumes = [f"{site3.MOUNT}/mail"]
    machine = site3.Site(["ada"], routing=False, local=True, library=(), volumes=volumes, extra=new_workers)[1]
    rig.must(f"cc -w -shared -fPIC -o stopped_node.so {Path(__file__).resolve().parent}/stopped_node.c")
    # The servers clear their workers' environment. This /etc is the site's own overlay.
    rig.must(f"mountpoint /etc && echo {rig.WORK}/stopped_node.so >/etc/ld.so.preload")
    (home := Path(site3.home("ada").replace(site3.MOUNT, "local"))).mkdir(parents=True)
    (home / ".dovecot.sieve").write_text('require ["fileinto", "mailbox"]; fileinto :create "Lists";')
    rig.must("chown -R vmail: local/mail")
    rig.need(site3.deliver(1, ["ada"], "before")[0].startswith("250"), "a delivery failed without a fault")

    def stop_node_if(is_due):
        if is_due and not rig.CONTROL:
            os.mkdir(f"/proc/{machine.init}/root/run/stopped")

    link = smtplib.LMTP("10.0.0.1", 24, "test")
    link.ehlo(), link.mail("test@example.org")
    stop_node_if(rig.VARIANT != "late")
    code = link.rcpt("ada")[0]
    stop_node_if(rig.VARIANT == "late")
    code = link.data(site3.letter("during"))[0] if code == 250 else code
    filed = len(list(home.glob("Maildir/.Lists/new/*"))) == 2
    return code // 100 == 4 or filed, f"the delivery gave {code}, and the filter has run: {filed}"


rig.main(case, "cc dovecot nsenter")
