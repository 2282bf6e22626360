#!/usr/bin/env python3
"""ML11. With mdbox, an EXPUNGE waits for the lock of the user's map when her volume is moved, and `on-move` runs.

Dovecot answers OK to an EXPUNGE whose wait a signal has interrupted, and a rebuild of the index then drops it.
Right: it gets no OK while the lock is still held, and her session ends. In the control nothing is moved.
"""

import contextlib
import select
from pathlib import Path

import rig
import site3

HOLD = "import fcntl, sys, time; file = open(sys.argv[1], 'r+'); fcntl.lockf(file, fcntl.LOCK_EX); print('held', flush=True); time.sleep(99)"


def case():
    site = site3.Site(["ada"], "mdbox")
    site.lead("ada", 1)
    site3.wait_until_all_answer()
    client = site3.Imap(1, "ada")
    client.ask("APPEND INBOX", site3.letter("m")), client.select("INBOX"), client.ask(r"STORE 1 +FLAGS \Deleted")
    Path("hold.py").write_text(HOLD)
    site[3].daemon(f"python3 {rig.WORK}/hold.py {site3.home('ada')}/mdbox/storage/dovecot.map.index.log", "hold")
    rig.until("the lock", lambda: b"held" in rig.contents("hold3.log"))
    client.socket.sendall(b"a EXPUNGE\r\n")
    rig.need(not select.select([client.socket], [], [], 1)[0], "the EXPUNGE did not wait")
    if rig.CONTROL:
        site[3].signal(r"\S*python3 \S*hold.py", 9)
        return None if "EXPUNGE" in client.finish()[0][0] else "nothing was expunged"
    site.lead("ada", 2)
    with contextlib.suppress(ConnectionError, site3.Refused):
        return f"the EXPUNGE got {client.finish()}"


rig.check(case, tools="dovecot etcd nsenter")
