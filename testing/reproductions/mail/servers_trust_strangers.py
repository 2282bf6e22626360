#!/usr/bin/env python3
"""KN20. With the examples, no password or mail may cross the network in the clear, or go to a server without the peers' key.
And LMTP must put off mail from an address that is not listed, even from one that may name another by XCLIENT.

VARIANT is Dovecot's version. The clients come to server 1. Server 2 leads ada's volume, and later server 3, which has another key.
"""

import base64
import contextlib
import re
import smtplib
import socket
import time

import rig
import site3

PLAIN = base64.b64encode(b"\0ada\0secret").decode()
# What a client says on each port, and how the reply begins once it is in.
LOGINS = {143: ("a LOGIN ada secret", b"a OK")}
if rig.VARIANT == "2.3":
    LOGINS |= {110: ("USER ada\r\nPASS secret", b"+OK Logged"), 4190: (f'AUTHENTICATE "PLAIN" "{PLAIN}"', b'OK "Logged')}


def logs_in(port):
    said, welcome = LOGINS[port]
    with socket.create_connection(("10.0.0.1", port), 40) as link, link.makefile("rb") as replies:
        replies.readline(), link.sendall(said.encode() + b"\r\n")
        ends = (welcome, b"a NO", b"-ERR", b"NO", b"BYE")
        return next((it for it in replies if it.startswith(ends)), b"").startswith(welcome)


def strangers_reply(n, claims):
    with contextlib.closing(smtplib.LMTP(f"10.0.0.{n}", 24, "mx", ("10.0.0.25", 0), timeout=40)) as link:
        link.ehlo()
        if claims:
            link.docmd("XCLIENT ADDR=10.0.0.254"), link.ehlo()
        link.mail("bob@example.net")
        return link.rcpt("ada")[0]


def listen_to_server_2():
    """Returns a function that gives the bytes which the servers' Dovecots have sent to server 2."""
    tap, packets = socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM, socket.htons(3)), []
    tap.bind(("v2", 0))

    def record():
        while True:
            packets.append(tap.recv(65536))

    rig.background(record)
    return lambda: b"".join(it for it in list(packets) if it[12:16] == socket.inet_aton("10.0.0.1"))


def start_dovecot(machine, start=site3.Machine.start_dovecot):
    if machine.n == 3:
        rig.must(f"{site3.PEER_CERTIFICATE} && cp dovecot/peer.* {machine.dir}/etc")
    start(machine)


def case():
    site3.Machine.start_dovecot = start_dovecot
    site = site3.Site(["ada"], version=rig.VARIANT)
    site.lead("ada", 2)
    site3.wait_until_all_answer()
    rig.must("ip addr add 10.0.0.25/24 dev br0")
    wrong = [f"a stranger got {code}" for n in (1, 2) for claims in (False, True) if (code := strangers_reply(n, claims)) != 451]
    with open(f"{site[1].dir}/etc/lmtp-senders", "a") as first, open(f"{site[2].dir}/etc/lmtp-senders", "a") as second:
        first.write("10.0.0.25 # mx\n"), second.write("10.0.0.25")
    rig.need((code := strangers_reply(1, False)) == 250, f"a listed sender got {code}")

    heard = listen_to_server_2()
    rig.need(site3.deliver(1, ["ada"], "private")[0].startswith("250") and all(map(logs_in, LOGINS)), "a client failed")
    is_routed = rig.eventually(lambda: b"saved mail" in (log := rig.contents("dovecot2.log")) and log.count(b"mpid=") == len(LOGINS), 20)
    # The watcher's NOOP follows all that, and shows that the tap works.
    count = heard().count(b"w NOOP")
    rig.until("the tap", lambda: heard().count(b"w NOOP") > count)
    wrong += [f"{it} went in the clear" for it in ("secret", PLAIN, "Subject: private") if it.encode() in heard()]
    # A server serves a client itself if another is slow to answer.
    rig.need_hit(wrong or is_routed, "server 1 did not pass everything on")

    site.lead("ada", 3)
    rig.until("node 1 to know of the move", lambda: '"primary":3' in site[1].run("curl -s localhost:7480/locate/mail/8")[1])
    time.sleep(1)  # Deliveries share an answer for that long.
    for port in LOGINS:
        logs_in(port)
    said = site3.deliver(1, ["ada"], "second")[0]
    if said.startswith("5") or re.search(b"mpid=|saved mail", rig.contents("dovecot3.log")):
        wrong.append(f"server 3 has another key, but got a login or the mail: {said}")
    rig.need_hit(wrong or said.startswith("451"), "server 1 took server 3 for down")
    return wrong


rig.check(case, tools="curl dovecot etcd nsenter")
