#!/usr/bin/env python3
"""A restore of a home is killed. A backup is taken, as the schedule does every hour. The restore is then resumed as its
marker says: the same command, with `--overwrite`.

VARIANT `in-place`: the home was removed, and is restored at its own path, as in the runbook.
VARIANT `beside`: the home is restored elsewhere. Meanwhile the user has read her mail, which renames it.

Right (docs/backup.md): "A restore is whole, or says that it is not", and "An interrupted restore resumes" or "starts afresh".
So if the second command exits with 0, each message is there once, with all its bytes. The control takes no backup in between.
"""

import glob
import os
import time

import rig
import s3
from plant import Plant, deliver, say
from rig import must


def case():
    store, c = s3.Store(), Plant().up()
    c.volume("v")
    home = f"{c.mount(1)}/v/ada"
    mail = deliver(f"{home}/new", 100) | deliver(f"{home}/new", 1, "large", 10 << 20)
    must(f"emberfs backup init {store.repo} && emberfs backup run {home} {store.repo}")
    into = home if rig.VARIANT == "in-place" else f"{rig.WORK}/out"
    into == home and must(f"rm -r {home}")
    line = f"emberfs backup restore /v/ada --into {into} {store.repo}"

    def has_begun():
        return os.path.exists(f"{into}/new/large0") and os.path.getsize(f"{into}/new/large0")

    store.intercept = (
        lambda method, key, _: time.sleep(5)
        if key.startswith("data/") and store.downloaded > first + (4 << 20)
        else None
    )
    first, restore = store.downloaded, rig.spawn(line, "restore")
    rig.eventually(has_begun, 3), time.sleep(1)
    rig.need(restore.poll() is None, "the first restore has ended")
    restore.kill(), restore.wait()
    store.intercept = lambda *_: None
    if into != home:
        must(f"mkdir {home}/cur && mv {home}/new/* {home}/cur/")
    rig.CONTROL or must(f"emberfs backup run {c.mount(1)}/v {store.repo}")
    code, _ = say(f"{line} --overwrite")
    print("in DIR:", os.listdir(into))
    there = [rig.contents(path) for path in glob.glob(f"{into}/*/*")]
    missing, twice = sum(it not in there for it in mail.values()), sum(there.count(it) > 1 for it in mail.values())
    cut = sum(it not in mail.values() for it in there)
    return (
        bool(code) or not (missing or twice or cut),
        f"exit code {code}: of {len(mail)} messages {missing} are missing and {twice} are there twice, and {cut} files are cut short",
    )


rig.main(case, "etcd etcdctl")
