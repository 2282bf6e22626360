#!/usr/bin/env python3
"""ML10. With Dovecot 2.4, bea's volume is down: its primary is cut off while etcd is away. Ada's is sound.

A message for both comes to server 1, twice if ada's is put off too. Right: she has it once. In the control nothing is cut.
"""

import contextlib
import smtplib

import rig
import site3


def is_taken_for_ada():
    with contextlib.suppress(OSError), contextlib.closing(smtplib.LMTP("10.0.0.1", 24, "mx", timeout=60)) as link:
        link.ehlo(), link.mail("bob@example.net")
        accepted = [user for user in ("bea", "ada") if link.rcpt(user)[0] == 250]
        if "ada" in accepted:
            codes = [link.data(site3.letter("both"))[0]] + [link.getreply()[0] for _ in accepted[1:]]
            return codes[-1] == 250
    return False


def case():
    site = site3.Site(["ada", "bea"], version="2.4")
    site.lead("ada", 1), site.lead("bea", 2)
    site3.wait_until_all_answer()
    rig.need(all(it.startswith("250") for it in site3.deliver(1, ["bea", "ada"], "first")), "no first delivery")
    if not rig.CONTROL:
        rig.must("nft 'table ip away { chain i { type filter hook input priority 0; tcp dport 2379 drop; }; }'")
        site[2].cut()
        rig.until("the outage", lambda: site[2].run(f"ls {site3.home('bea')}")[0])
    is_taken = is_taken_for_ada() or is_taken_for_ada()
    copies = site3.subjects(1, "ada").count("both")
    return is_taken and copies == 1, f"ada has {copies} copies, and {'a' if is_taken else 'no'} 250"


rig.main(case, "dovecot etcd nft nsenter")
