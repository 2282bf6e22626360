#!/usr/bin/env python3
"""docs/mail.md: "With the layout of deploy.md, hand the mail to Dovecot instead: `virtual_transport = lmtp:inet:10.0.0.1:24`."

The case adds that line to `examples/postfix`, has the account `ada` as docs/deploy.md writes it, and sends one message to ada@example.org.
`examples/postfix/master.cf` has no `lmtp` service, so the case adds one, unless VARIANT is `as-shipped`.
Right: ada finds it in her inbox. The control has that service, and sets `auth_username_format = %Ln` in Dovecot, which no document mentions.
"""

import re

import rig
import site3


def case():
    site = site3.Site(["ada"], extra="auth_username_format = %Ln" * rig.CONTROL)
    site3.start_postfix(
        site[1],
        extra="virtual_transport = lmtp:inet:10.0.0.1:24",
        services="lmtp unix - - n - - lmtp\nscache unix - - n - 1 scache\n"
        * (rig.VARIANT != "as-shipped" or rig.CONTROL),
    )
    rig.need(
        site3.deliver(1, ["ada@example.org"], "hello", port=25)[0].startswith("250"),
        "Postfix did not accept the message",
    )

    def outcome():
        return re.search(r"to=<ada@.*(status=.*)", rig.contents("postfix1.log").decode())

    rig.until("the delivery", outcome)
    client = site3.Imap(1, "ada")
    client.select("INBOX")
    count = len(client.fetch())
    return count == 1, f"{count} of 1 messages arrived: {outcome()[1]}"


rig.main(case, "dovecot etcd nsenter")
