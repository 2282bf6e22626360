#!/usr/bin/env python3
"""Cyrus must not deny a user or a folder while its node stops.

Twelve LMTP clients on server 2 repeat `RCPT TO` for a good address, and twelve IMAP clients repeat `LIST`.
The node is stopped in good order. With VARIANT `killed`, its supervisor is killed, and then its other processes, as the packaged unit does.
Right: each client ends with a temporary error or a closed connection. In the control the node is only reloaded.
"""

import contextlib
import signal
import smtplib
import time

import rig
import servers
import site3

bounces, denials = [], []


def send(link):
    with contextlib.suppress(OSError):
        while link.mail("test@example.org") and (reply := link.rcpt("ada"))[0] < 500:
            link.rset()
        bounces.append(reply)


def browse(client):
    with contextlib.suppress(OSError, site3.Refused):
        while "INBOX" in (answer := client.say('LIST "" *')):
            pass
        denials.append(answer)


def case():
    site = servers.cyrus_site(["ada"])
    site[1].must(f"emberfs volume move {site3.MOUNT}/cyrus --to 1")
    for _ in range(12):
        rig.background(send, smtplib.LMTP("10.0.0.2", 24, "test", timeout=10))
        rig.background(browse, site3.Imap(2, "ada", 10))
    time.sleep(1)
    rig.need(not bounces + denials, "wrong answers before the fault")
    if rig.CONTROL or rig.VARIANT != "killed":
        rig.need(site[2].signal("daemon" if rig.CONTROL else "supervisor", signal.SIGTERM), "no node")
    else:
        pids = [pid for role in ("supervisor", "daemon", "emberfs-invalidator") for pid in site[2].pids(role)]
        rig.run(f"kill -KILL {' '.join(map(str, pids))}")
    time.sleep(5)
    print(*bounces[:1], *denials[:1], sep="\n")
    figure = f"{len(bounces)} of 12 senders got a permanent error, and {len(denials)} of 12 listings lack INBOX"
    return not bounces + denials, figure


rig.main(case, "etcd nsenter")
