#!/usr/bin/env python3
"""MB1. Ada's volume is over its quota of bytes, and she deletes her mail, one message in each session.
With `filled`, the quota is not lowered: another program fills the volume, and takes the room that she frees.

Right: all of it goes. In the control the quota is one of files.
"""

import contextlib

import rig
import site3

# Dovecot's log of so many expunges needs a new block.
COUNT = 30


def take_room(site: site3.Site) -> None:
    site[1].run(f"dd if=/dev/zero of={site.volumes[0]}/filler bs=4k count=2048 oflag=append conv=notrunc")


def fill(site: site3.Site) -> None:
    site[1].must(f"emberfs volume set {site.volumes[0]} --quota-bytes 4M")
    take_room(site)
    rig.need(site3.deliver(1, ["ada"], "late")[0].startswith("4"), "a delivery was not put off")


def case():
    site = site3.Site(["ada"], routing=False)
    for number in range(COUNT):
        rig.need(site3.deliver(1, ["ada"], f"m{number}")[0].startswith("250"), "a delivery failed")
    rig.need(len(site3.subjects(1, "ada")) == COUNT, "her mail is missing")
    if rig.VARIANT == "filled" and not rig.CONTROL:
        fill(site)
    else:
        site[1].must(f"emberfs volume set {site.volumes[0]} {'--quota-files 1' if rig.CONTROL else '--quota-bytes 1000'}")
    for uid in range(1, COUNT + 1):
        try:
            if rig.VARIANT == "filled" and not rig.CONTROL:
                take_room(site)
            with contextlib.closing(site3.Imap(1, "ada")) as client:
                client.select("INBOX"), client.ask(rf"UID STORE {uid} +FLAGS \Deleted"), client.ask("EXPUNGE")
        except (ConnectionError, site3.Refused) as error:
            return f"message {uid} cannot be deleted: {error!r}"
    return site[1].run(f"grep -rl --exclude='dovecot*' ^Subject: {site3.home('ada')}")[1]


rig.check(case, tools="dovecot etcd nsenter")
