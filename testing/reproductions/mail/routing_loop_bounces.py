#!/usr/bin/env python3
"""A delivery that meets a move of its volume must be stored, or be told to try again. It must never get a permanent error.

Three servers run `examples/dovecot`, with its routing. Four clients deliver by LMTP and one logs in, while `emberfs volume move` takes the
volume from node 1 to node 2. etcd's replies reach node 2 later than the others, as they do from a distant or lagging member.
VARIANT is that delay in milliseconds, 200 by default.
Right: no reply begins with 5. The control makes the same moves without the delay.
"""

import collections
import contextlib
import itertools
import re
import time

import rig
import site3


def case():
    site = site3.Site(["ada"], etcd_delays={"10.0.0.2": 0 if rig.CONTROL else int(rig.VARIANT or 200) / 1000})
    replies, is_done, numbers = collections.Counter(), False, itertools.count()

    def bounced():
        return sum(count for reply, count in list(replies.items()) if reply.startswith("5"))

    def send(n):
        while not is_done:
            try:
                reply = site3.deliver(n, ["ada"], f"m{next(numbers)}")[0]
            except OSError as error:
                reply = str(error)
            replies[re.sub(r"\S+ Saved", "Saved", reply)] += 1
            time.sleep(0.03)

    def log_in():
        while not is_done:
            with contextlib.suppress(OSError, site3.Refused):
                site3.Imap(1, "ada", limit=1).close()
            time.sleep(0.03)

    site.lead("ada", 1)
    clients = [rig.background(send, n) for n in (1, 2, 3, 1)] + [rig.background(log_in)]
    moves = 0
    while moves < 20:
        moves += 1
        time.sleep(1.3), site.lead("ada", 2), time.sleep(1.3)
        if bounced():
            break
        site.lead("ada", 1)
    is_done = True
    [client.join() for client in clients]
    print(*(f"{count} x {reply}" for reply, count in replies.items()), sep="\n")
    rig.need(any(reply.startswith("250") for reply in replies), "nothing was delivered")
    return not bounced(), f"{bounced()} of {sum(replies.values())} deliveries got a permanent error, in {moves} moves"


rig.main(case, "dovecot etcd nsenter")
