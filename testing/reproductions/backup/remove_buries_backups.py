#!/usr/bin/env python3
"""A cluster is lost. The new one is set up with the same `[backup]`, and with volumes, as in deploy.md. A test file is written
and deleted. The operator then reads "Restore before you create volumes by hand", removes the empty volumes, and restores `/`.

Right (docs/backup.md): "A restore is whole, or says that it is not." So all the mail is back, or the command fails.
In the control `volume remove` has `--skip-backup`.
"""

import os
import time

import rig
from plant import REPO, Plant, deliver, found_below, say, schedule
from rig import must


def cluster():
    c = Plant(tail=schedule(3600)).up()
    os.mkdir(f"{c.mount(1)}/mail"), c.volume("mail/0", "mail/1")
    return c, c.mount(1)


def case():
    old, top = cluster()
    mail = deliver(f"{top}/mail/0/ada", 20, "a") | deliver(f"{top}/mail/1/bob", 20, "b")
    must(f"emberfs backup run -r {top}")
    old.kill(1, 2, 3)
    _, top = cluster()
    time.sleep(10)  # The schedule tries each new volume, and rightly refuses to back it up.
    must(f"cd {top}/mail && echo test | tee 0/test 1/test && rm 0/test 1/test")
    say(f"emberfs volume remove {'--skip-backup' * rig.CONTROL} {top}/mail/0 {top}/mail/1")
    code, text = say(f"emberfs backup restore / --into {top} {REPO}")
    got = found_below(top, mail)
    return got == len(mail) or bool(code), f"{got} of {len(mail)} messages were restored, with exit code {code}"


rig.main(case, "etcd etcdctl")
