#!/usr/bin/env python3
"""MF3c. As MF3b, with a crowd. The variant is the number of clients, each of which has a user of its own.

Eight keep logging in, eight keep delivering, and the rest wait in IDLE. All were passed to server 1, which loses its power and its link.
Right: all are served again within 6 s. It prints where their time went. Control: server 1's kernel resets the connections.
"""

import collections
import contextlib
import os
import threading
import time
from pathlib import Path

import rig
import site3

LIMIT_S, BUSY = 6, 16
USERS = [f"user{number}" for number in range(int(rig.VARIANT or 600))]
# The clients that have been served, and the times of the first attempt that began after the cut and succeeded.
served, recovered, cut_at = set(), {}, []


def attempt(number):
    user, server, times = USERS[number], 2 + number % 2, [time.monotonic()]
    if number < BUSY // 2:
        if not site3.deliver(server, [user], f"m{times[0]}", limit=60)[0].startswith("250"):
            return
        times.append(time.monotonic())
    else:
        client = site3.Imap(server, user, limit=60)
        times.append(time.monotonic())
        client.select("INBOX")
    served.add(number)
    if cut_at and times[0] > cut_at[0]:
        recovered.setdefault(number, [it - cut_at[0] for it in (*times, time.monotonic())])
    if number >= BUSY:
        client.socket.settimeout(None), client.ask("IDLE")
    elif number >= BUSY // 2:
        client.close()


def run_client(number):
    while True:
        with contextlib.suppress(OSError, site3.Refused):
            attempt(number)
        time.sleep(0.1)


def processor_seconds():
    """Of each running process, by its pid and name."""
    used = collections.Counter()
    for comm in Path("/proc").glob("[0-9]*/comm"):
        with contextlib.suppress(OSError):
            name = comm.read_text().strip()
            tasks = (it.read_text().split()[0] for it in comm.parent.glob("task/*/schedstat"))
            used[comm.parent.name, name] = sum(map(int, tasks)) / 1e9
    return used


def case():
    threading.stack_size(256 << 10)
    site = site3.Site(USERS)
    for user in {os.path.dirname(site3.home(it)): it for it in USERS}.values():
        site.lead(user, 1)
    site3.wait_until_all_answer()
    for number in range(len(USERS)):
        rig.background(run_client, number), time.sleep(0.01)
    rig.until("every client", lambda: len(served) == len(USERS), 120)
    time.sleep(2)
    if not rig.CONTROL:
        rig.must("ip link set v1 down")
    cut_at.append(time.monotonic())
    site[1].power_off()
    before = processor_seconds()
    rig.eventually(lambda: len(recovered) == len(USERS), 40)
    used = collections.Counter()
    for (_, name), seconds in (processor_seconds() - before).items():
        used[name] += seconds
    print("processor seconds:", ", ".join(f"{name} {seconds:.2f}" for name, seconds in used.most_common(8)))
    for step, name in enumerate(("connected", "logged in", "served")):
        times = sorted(it[step] for it in recovered.values())
        print(f"{name} (first, half, 90%, last):", *(f"{times[(len(times) - 1) * it // 100]:.1f}" for it in (0, 50, 90, 100)))
    last = max(it[-1] for it in recovered.values())
    is_right = len(recovered) == len(USERS) and last < LIMIT_S
    return is_right, f"{len(recovered)} of {len(USERS)} clients were served again, the last of them {last:.1f} s after the cut"


rig.main(case, "dovecot etcd nsenter ss")
