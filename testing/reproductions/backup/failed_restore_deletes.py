#!/usr/bin/env python3
"""A restore makes DIR, waits for a slow store, and fails. Others have put files into DIR meanwhile.

VARIANT `mail`: DIR is a new folder in a live home, and another node saves confirmed mail there. The store then refuses a read.
VARIANT `second`: another user's restore into DIR/bob has ended with exit code 0. A prune then removes the first one's backup.

Right: the others' files stay. The help says "Other files in DIR are left alone", and a confirmed write is never lost.
In the control the restore does not fail.
"""

import threading

import rig
import s3
from plant import Plant, backups, deliver, found_below
from rig import must


def case():
    store, c = s3.Store(), Plant().up()
    c.volume("v", "w")
    top, gate, is_mail = c.mount(1), threading.Event(), rig.VARIANT == "mail"
    deliver(f"{top}/v/ada/.Old/cur", 20)
    must(f"emberfs backup init {store.repo} && emberfs backup run {top}/v {store.repo}")
    packs = {key for key in store.objects if key.startswith("data/") and key.endswith("_0")}
    mail = deliver(f"{top}/w/bob", 10)
    must(f"emberfs backup run {top}/w {store.repo}")

    def slow(method, key, _):
        if method == "GET" and key in packs and not gate.is_set():
            waits.set(), gate.wait(25)
            return (403, s3.error("ExpiredToken")) if is_mail and not rig.CONTROL else None

    at, waits = backups("/v", store.repo)[0]["id"], threading.Event()
    must(f"emberfs backup run --full {top}/v {store.repo}")
    store.intercept, into = slow, f"{top}/v/ada/.Restored" if is_mail else f"{rig.WORK}/restored"
    restore = rig.spawn(f"emberfs backup restore /v/ada/.Old --at {at} --into {into} {store.repo}", "restore")
    rig.need(waits.wait(20), "the restore has read no pack")
    if is_mail:
        mail = deliver(f"{c.mount(2)}/v/ada/.Restored/cur", 10, "saved")
    else:
        must(f"emberfs backup restore /w/bob --into {into}/bob {store.repo}")
        rig.CONTROL or must(f"emberfs backup prune /v --keep-last 1 {store.repo}")
    gate.set()
    code = restore.wait(60)
    print(open("restore.log").read())
    got = found_below(into, mail)
    return got == len(mail), f"{got} of the others' {len(mail)} files are left after the restore ended with {code}"


rig.main(case, "etcd etcdctl")
