#!/usr/bin/env python3
"""A volume has been removed by mistake, and is restored from its backup while one of three servers is down.

Right: the restore ends, and the mail can be read. In the variant `clean`, it need only end and leave no broken
directory. Control: no server is down.
"""

import time

from fleet import Fleet
from rig import CONTROL, VARIANT, WORK, main, must, run, save, serves, until

REPO = f"--repo {WORK}/repo --key-file {WORK}/key"


def case():
    c = Fleet(3)
    must("mkdir m1/homes repo")
    c.volume("homes/a")
    save("m1/homes/a/mail", b"mail")
    must(f"emberfs backup init {REPO} && emberfs backup run {REPO} m1 && emberfs backup run {REPO} m1/homes/a")
    must("emberfs volume remove --destroy-files m1/homes/a")
    CONTROL or c.kill(3)
    until("the root volume", lambda: serves("m1"))
    began = time.time()
    code, _ = run(f"emberfs backup restore /homes --into m1/homes {REPO}", limit=15, show=True)
    if VARIANT == "clean":
        return code in (0, 1) and run("mkdir -p m1/homes/a/new")[0] == 0, f"the restore gave {code}"
    read = run("cat m1/homes/a/mail")[1]
    return (code, read) == (0, "mail"), f"the restore gave {code} after {time.time() - began:.0f} s, and cat: {read}"


main(case, "etcd etcdctl nft nsenter")
