#!/usr/bin/env python3
"""MB4. Ada's client comes to server 1, which passes it on to server 2 over TLS. After each command it sends the start of the next,
a byte at a time, so that the reply reaches server 1 while that writes to server 2.

VARIANT is Dovecot's version. Right: each reply arrives, though the client sends no more. In the control it comes to server 2.
"""

import rig
import site3

ROUNDS = 500


def case():
    site = site3.Site(["ada"], version=rig.VARIANT)
    site.lead("ada", 2)
    site3.wait_until_all_answer()
    client = site3.Imap(2 if rig.CONTROL else 1, "ada", limit=20)
    rig.need_hit(rig.eventually(lambda: b"mpid=" in rig.contents("dovecot2.log"), 20), "server 1 did not pass her on")
    # Dovecot answers ID at once. Most other commands wait for the one that has begun to arrive.
    client.socket.sendall(b'a ID ("name" "')
    for number in range(ROUNDS):
        client.socket.sendall(b'")\r\na ID ("name" "')
        for _ in range(100):
            client.socket.sendall(b"x")
        try:
            client.finish()
        except TimeoutError:
            return f"command {number} got no reply"
    return None


rig.check(case, tools="dovecot etcd nsenter")
