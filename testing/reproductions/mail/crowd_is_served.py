#!/usr/bin/env python3
"""The examples must not run out of Dovecot's processes at 100 connections. Server 2 leads ada's volume. There is no fault.

VARIANT is a protocol, a comma and Dovecot's version. In the control there are only 50 connections.
  lmtp        ML2. Mail servers keep 100 connections to server 2 open. Right: mail that server 1 passes on is stored.
  imap, pop3  ML3. 110 clients come to server 1, and stay. POP3's only begin TLS. Right: all are served.
"""

import poplib
import smtplib
import ssl

import rig
import site3

PROTOCOL, VERSION = rig.VARIANT.split(",")
CONNECT = {
    "lmtp": lambda: smtplib.LMTP("10.0.0.2", 24, "mx", timeout=30),
    "imap": lambda: site3.Imap(1, "ada", limit=30),
    "pop3": lambda: poplib.POP3_SSL("10.0.0.1", timeout=30, context=ssl._create_unverified_context()),
}


def case():
    site = site3.Site(["ada"], version=VERSION, extra="mail_max_userip_connections = 200")
    site.lead("ada", 2)
    site3.wait_until_all_answer()
    crowd = []
    try:
        while len(crowd) < (50 if rig.CONTROL else 100 if PROTOCOL == "lmtp" else 110):
            crowd.append(CONNECT[PROTOCOL]())
        for link in crowd * (PROTOCOL == "pop3"):  # Dovecot makes room by dropping those that have not logged in.
            link.capa()
        (said,) = site3.deliver(1, ["ada"], "m", limit=30)
    except (OSError, poplib.error_proto, site3.Refused) as error:
        said = repr(error)
    return said.startswith("250"), f"with {len(crowd)} connections: {said}"


rig.main(case, "dovecot etcd nsenter")
