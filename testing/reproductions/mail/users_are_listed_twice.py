#!/usr/bin/env python3
"""With `examples/dovecot`, `doveadm -A` must act once for each user.

Each user has one message, and the operator runs `doveadm copy -A`. There is no fault.
Right: each user gets one copy. The control names the users one by one.
"""

import rig
import site3

USERS = ["ada", "grace@example.net"]


def case():
    site = site3.Site(USERS)
    for user in USERS:
        rig.need(site3.deliver(1, [user], "one")[0].startswith("250"), "a delivery failed")
        site[1].must(f"doveadm mailbox create -u {user} Archive")
    for who in [f"-u {user}" for user in USERS] if rig.CONTROL else ["-A"]:
        site[1].must(f"doveadm copy {who} Archive mailbox INBOX")
    listed = site[1].must("doveadm user '*'").split()
    copies = [len(site[1].must(f"doveadm search -u {user} mailbox Archive").splitlines()) for user in USERS]
    return copies == [1, 1], f"the users got {copies} copies; `doveadm user '*'` lists {listed}"


rig.main(case, "dovecot etcd nsenter")
