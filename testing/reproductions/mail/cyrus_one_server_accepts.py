#!/usr/bin/env python3
"""Every server with `examples/cyrus` must answer its clients, although all name their services alike.

A client uses each server in turn, twice, and leaves an idle worker there. There is no fault.
Right: no login takes 30 s. An idle worker lives for at least 60 s. The control uses only one server.
"""

import time

import rig
import servers
import site3


def case():
    servers.cyrus_site(["ada"])
    for n in [3] * 6 if rig.CONTROL else site3.NODES * 2:
        time.sleep(0.5)
        try:
            site3.Imap(n, "ada", limit=30).close()
        except TimeoutError:
            return False, f"server {n} did not answer"
    return True, "every login was answered"


rig.main(case, "etcd nsenter")
