#!/usr/bin/env python3
"""A Maildir folder that is renamed while another session saves to it must become usable again.

One client on server 1 appends to a folder, and then stays logged in. Another, on server 2, renames that folder while the
first one's worker has `dovecot-uidlist.lock`. The lock moves with the folder, so its maker cannot remove it and forgets it.
Right: as on a local disk (VARIANT `local`), Dovecot overrides the lock after two minutes, and the folder takes mail.
In the control the first client logs out.
"""

import contextlib
import itertools
import time

import rig
import site3

STALE_S = 123


def append_until_refused(client, folder):
    with contextlib.suppress(site3.Refused, OSError):
        for number in itertools.count():
            client.ask(f"APPEND {folder}", site3.letter(f"m{number}"))


def case():
    site = site3.Site(["ada"], routing=False, local=rig.VARIANT == "local")
    saver, renamer = site3.Imap(1, "ada"), site3.Imap(2, "ada")
    for turn in range(1, 100):
        renamer.ask(f"CREATE Old{turn}")
        saving = rig.background(append_until_refused, saver, f"Old{turn}")
        time.sleep(0.1)
        renamer.ask(f"RENAME Old{turn} New{turn}")
        saving.join()
        if site[3].run(f"test -e {site3.home('ada')}/Maildir/.New{turn}/dovecot-uidlist.lock")[0] == 0:
            break
    else:
        rig.need(False, "no rename met the lock")
    print(f"rename {turn} met the lock")
    saver.close() if rig.CONTROL else saver.ask("NOOP")
    time.sleep(1 if rig.CONTROL else STALE_S)
    answers = []
    for n in 2, 3:
        try:
            answers.append(site3.Imap(n, "ada", 8).say(f"APPEND New{turn}", site3.letter(f"late{n}")))
        except (site3.Refused, OSError) as error:
            answers.append(str(error))
    print(*answers, *site.complaints()[-3:], sep="\n")
    refused = sum("a OK" not in answer for answer in answers)
    return not refused, f"{refused} of 2 other servers cannot save to the renamed folder"


rig.main(case, "dovecot etcd nsenter")
