#!/usr/bin/env python3
"""The runbook's three lines that import a user's mail from `backup mount` are run, with a store that answers in 20 ms.

  block: as one script, or pasted together. The control waits for the mount after the first line.
  again: a second time, after "`umount` both", as for another backup. The control removes the overlay's directories between.

Right (docs/runbook.md, "A user has lost mail"): the three messages are imported.
"""

import re
import time
from pathlib import Path

import rig
import s3
from rig import CONTROL, PROJECT, WORK, must, run


def case():
    store, cluster = s3.Store(), rig.Dev()
    cluster.volume("mail")
    home = f"{cluster.mount(1)}/mail/ada"
    own = f"mail_location = maildir:~/Maildir\nmmap_disable = yes\nssl = no\nstats_writer_socket_path =\nbase_dir = {WORK}/run\n"
    Path("dovecot.conf").write_text(own)
    must(f"mkdir -m 1777 run && install -d -m 700 -o 65534 -g 65534 {home}")
    doveadm = (
        "setpriv --reuid 65534 --regid 65534 --clear-groups env -i DOVECOT_HOSTNAME=a DOVECOT_HOSTDOMAIN=a "
        f"HOME={home} USER=ada /usr/bin/doveadm -c {WORK}/dovecot.conf"
    )
    must(f'for m in 1 2 3; do {doveadm} save <<<"Subject: $m" || exit; done')
    must(f"emberfs backup init {store.repo} && emberfs backup run --recursive {cluster.mount(1)} {store.repo}")
    store.intercept = lambda *_: time.sleep(0.02)

    block = re.search(r"(?m)^    emberfs backup mount .*\n(?:    .*\n)+", Path(f"{PROJECT}/docs/runbook.md").read_text())[0]
    for theirs, ours in {
        "/mnt/history": f"{WORK}/history",
        "/var/tmp": WORK,
        "/mail/03/ada": f"/mail/ada {store.repo} >>{WORK}/mount.log 2>&1",
        "doveadm import -u ada": f"{doveadm} import",
    }.items():
        block = block.replace(theirs, ours)
    patient = block.replace("\n", f"\nuntil test -e {WORK}/history/latest; do sleep 0.1; done\n", 1)
    if rig.VARIANT == "again":
        must(patient.replace(" Earlier ", " First "))
        must("umount ada-view/home history")
        CONTROL and must("rm -r ada-view")
    code, _ = run(block if rig.VARIANT == "block" and not CONTROL else patient, show=True)
    got = len(must(f"{doveadm} search mailbox 'Earlier*'").splitlines())
    return got == 3, f"the last line exits with {code}, and {got} of 3 messages are imported"


rig.main(case, "doveadm setpriv")
