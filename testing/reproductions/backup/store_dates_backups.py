#!/usr/bin/env python3
"""The nodes' clocks are right, and the backup store's is five minutes ahead. The store is a mock S3.

A home is backed up in the root volume. /a then becomes a volume, with the home at the same path, and the home is erased.
Right (promise 88): no restore brings it back.
Control: the store's clock is right too.
"""

import rig
import s3
from plant import Plant, deliver, found_below, say, schedule
from rig import must


class Ahead(dict):
    def __setitem__(self, key, value):
        body, made, etag = value
        super().__setitem__(key, (body, made + (0 if rig.CONTROL else 300), etag))


def case():
    store = s3.Store()
    store.objects = Ahead()
    must(f"emberfs backup init {store.repo}")
    c = Plant(tail=schedule(repo="s3://bucket", key=store.repo.split()[-1])).up()
    top = c.mount(1)
    mail = deliver(f"{top}/a/ada", 30)
    must(f"emberfs backup run {top} && cp -a {top}/a/ada kept && rm -r {top}/a")
    c.volume("a")
    must(f"cp -a kept {top}/a/ada && emberfs erase {top}/a/ada --yes")
    code, _ = say(f"emberfs backup restore / --into out {store.repo}")
    got = found_below("out", mail)
    return got == 0, f"exit code {code}: {got} of {len(mail)} erased messages are restored"


rig.main(case, "etcd etcdctl")
