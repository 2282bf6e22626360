#!/usr/bin/env python3
"""Two servers with `examples/cyrus` must each store the message that they were given.

A worker on server 1 and one on server 2 have the same pid, and begin an APPEND in the same second. There is no fault.
Right: each inbox holds just its own user's messages. In the control the pids differ.
"""

import itertools
import time

import rig
import servers
import site3

USERS = {1: "ada", 2: "grace"}


def case():
    site, clients = servers.cyrus_site(list(USERS.values())), []
    for n, user in USERS.items():
        # This sets the next pid of that server's own namespace.
        site[n].must(f"echo {10000 + 1000 * n * rig.CONTROL} >/proc/sys/kernel/ns_last_pid")
        clients.append(site3.Imap(n, user))
    rig.need(rig.CONTROL or site[1].must("pgrep imapd") == site[2].must("pgrep imapd"), "the workers' pids differ")
    for rounds in itertools.count(1):
        rig.need(rounds < 30, "the two commands never began in one second")
        time.sleep(1.05 - time.time() % 1)
        began = int(time.time())
        for client in clients:
            client.socket.sendall(b"a APPEND INBOX {%d}\r\n" % len(site3.letter(client.user)))
        rig.need(all(client.read()[0].startswith("+") for client in clients), "an APPEND was refused")
        have_met = int(time.time()) == began
        for client in reversed(clients):
            client.socket.sendall(site3.letter(client.user))
        for client in clients:
            client.socket.sendall(b"\r\n")
            try:
                client.finish()
            except (site3.Refused, ConnectionError) as error:
                return False, f"{client.user}'s APPEND failed: {error}"
        if have_met:
            break
    for client in clients:
        client.select("INBOX")
    found = {client.user: [subject for _, _, subject, _ in client.fetch("")] for client in clients}
    return all(found[user] == [user] * rounds for user in found), f"the inboxes have mail for {found}"


rig.main(case, "etcd nsenter")
