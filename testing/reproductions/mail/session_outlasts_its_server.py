#!/usr/bin/env python3
"""MF3. Clients come in by servers 2 and 3, and are passed to server 1, which loses its power and its link.

Four clients wait in IDLE, four keep logging in, and four keep delivering. Each starts again as soon as it fails.
Right: all are served again within 20 s, or within as many as the variant says. Control: server 1's kernel resets the connections.
"""

import contextlib
import time

import rig
import site3

LIMIT_S = float(rig.VARIANT or 20)
USERS = [f"user{number}" for number in range(12)]
# When each client's last attempt began that has succeeded, and when the first ended that began after the cut.
began, recovered, cut_at = {}, {}, []


def attempt(number):
    user, server, start = USERS[number], 2 + number % 2, time.monotonic()
    if number % 3 == 2:
        if not site3.deliver(server, [user], f"m{start}", limit=60)[0].startswith("250"):
            return
    else:
        client = site3.Imap(server, user, limit=60)
        client.select("INBOX")
    began[number] = start
    if cut_at and start > cut_at[0]:
        recovered.setdefault(number, time.monotonic() - cut_at[0])
    if number % 3 == 0:
        client.ask("IDLE")
    elif number % 3 == 1:
        client.close()


def run_client(number):
    while True:
        with contextlib.suppress(OSError, site3.Refused):
            attempt(number)
        time.sleep(0.1)


def case():
    site = site3.Site(USERS)
    for user in USERS:
        site.lead(user, 1)
    site3.wait_until_all_answer()
    for number in range(len(USERS)):
        rig.background(run_client, number)
    rig.until("every client", lambda: len(began) == len(USERS))
    time.sleep(2)
    if not rig.CONTROL:
        rig.must("ip link set v1 down")
    site[1].power_off()
    cut_at.append(time.monotonic())
    rig.eventually(lambda: len(recovered) == len(USERS), 25)
    print({("idle", "login", "delivery")[number % 3] + str(number): round(at, 1) for number, at in recovered.items()})
    last = max(recovered.values(), default=0)
    is_right = len(recovered) == len(USERS) and last < LIMIT_S
    return is_right, f"{len(recovered)} of {len(USERS)} clients were served again, the last of them {last:.1f} s after the cut"


rig.main(case, "dovecot etcd nsenter ss")
