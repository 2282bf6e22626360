#!/usr/bin/env python3
"""ML7. `move_user` of docs/migration.md, as printed. Server 3 is the old one, and keeps its mail on a local disk.

Ada's messages have met their keywords in different orders. After the first pass she replaces a folder by another of its name.
Right: the second run of `move_user` succeeds at the latest, and the new servers show what the old one did. The control does neither.
"""

from pathlib import Path

import rig
import site3
from rig import WORK


def listing(n):
    client, found = site3.Imap(n, "ada"), {}
    for folder in "INBOX", "Work":
        client.select(folder)
        found[folder] = client.validity, [it[:3] for it in client.fetch()]
    client.close()
    return found


def start_dovecot(machine, start=site3.Machine.start_dovecot):
    if machine.n == 3:
        machine.library = False
        machine.must(f"install -d -o vmail {WORK}/old && echo 'mail_home = {WORK}/old/%u' >>/etc/dovecot/site.conf")
    start(machine)


def case():
    site3.Machine.start_dovecot = start_dovecot
    site = site3.Site(["ada"], routing=False)
    site.lead("ada", 1)
    # Server 3 cannot see the others' processes, so this runs the guide from outside, in that server's mounts and network.
    Path("ssh").write_text(f'#!/bin/bash\nshift; exec nsenter -t {site[1].init} -m -n -p -u bash -c "$*"\n')
    Path("guide.sh").write_text(site3.guide("migration.md", "## Move a user").removesuffix("move_user ada"))
    rig.must("mkdir stubs && install ssh stubs")

    def guide(line):
        inside = f"mount -t overlay bin -o lowerdir={WORK}/stubs:/usr/bin /usr/bin && mount -t proc proc /proc"
        return rig.run(f"nsenter -t {site[3].init} -m -n unshare -m bash -c '{inside} && . {WORK}/guide.sh && {line}'", show=True, env={"HOME": WORK})[0]

    client = site3.Imap(3, "ada")
    client.ask("CREATE Work")
    for number in range(5):
        for folder in "INBOX", "Work":
            client.ask(f"APPEND {folder}", site3.letter(f"{folder}{number}"))
    client.select("INBOX")
    client.ask(f"STORE {'1,5' if rig.CONTROL else 5} +FLAGS NonJunk"), client.ask("STORE 1,5 +FLAGS $Forwarded")
    rig.need(guide("sync_user ada; sleep 2") == 0, "the first pass failed")
    if not rig.CONTROL:
        client.ask("DELETE Work"), client.ask("CREATE Work"), client.ask("APPEND Work", site3.letter("new"))
    client.close()
    before = listing(3)
    if guide("move_user ada || move_user ada"):
        return "both runs of move_user failed"
    return None if listing(2) == before else f"the old server had {before}, and the new ones have {listing(2)}"


rig.check(case, tools="dovecot etcd nsenter perl")
