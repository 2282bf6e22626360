#!/usr/bin/env python3
"""Dovecot saves and expunges mail in a Maildir, and the runbook's `undelete` follows.

`expunge`: three messages are expunged. `folder`: a folder is deleted. `home`: the home is removed.
Right (docs/runbook.md): the mail is back, and the command succeeds. In the control no Dovecot has used the home.
"""

import glob
import os

import rig
from rig import WORK, must, run


def case():
    c = rig.Dev()
    c.volume("v")
    home = f"{c.mount(1)}/v/ada"
    must(f"emberfs volume set {c.mount(1)}/v --keep-deleted 1day && install -d -o 65534 -g 65534 {home}")
    with open("dovecot.conf", "w") as file:
        file.write(f"mail_location = maildir:{home}/Maildir\nmmap_disable = yes\nssl = no\nstats_writer_socket_path =\n")
        file.write(f"base_dir = {WORK}/run\n")
    doveadm = (
        "setpriv --reuid 65534 --regid 65534 --clear-groups env -i DOVECOT_HOSTNAME=a DOVECOT_HOSTDOMAIN=a "
        f"HOME={home} USER=ada {WORK}/bin/emberfs exec /usr/bin/doveadm -c {WORK}/dovecot.conf"
    )
    if rig.CONTROL:
        must(f"mkdir -p {home}/Maildir/new && cd {home}/Maildir/new && for m in 1 2 3; do echo m > $m,S=2; done && rm *")
    else:
        must(f"mkdir -m 1777 run && {doveadm} mailbox create Work && {doveadm} mailbox create Sent")
        must(f"for m in 1 2 3; do {doveadm} save -m Work <<<\"Subject: $m\" || exit; done")
        ways = {"expunge": f"{doveadm} expunge mailbox Work all", "folder": f"{doveadm} mailbox delete Work"}
        must(ways.get(rig.VARIANT, f"rm -r {home}"))
    code, _ = run(f"emberfs undelete {home} --since '1 hour ago'", show=True)
    names = [os.path.basename(it) for it in glob.glob(f"{home}/**", recursive=True, include_hidden=True)]
    print(names)
    back = sum(",S=" in name for name in names)
    return code == 0 and back >= 3, f"exit code {code}, and {back} of 3 messages are back"


rig.main(case, "doveadm setpriv")
