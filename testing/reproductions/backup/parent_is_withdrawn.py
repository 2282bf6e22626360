#!/usr/bin/env python3
"""A backup has written its manifest, and the store stalls its next request. The volume moves, and a second `backup run` builds on that manifest.
The stalled request then fails. A `prune` that keeps 24 runs while the second is still uploading.
VARIANT `error`: the store refuses the request. VARIANT `missing`: it says that the lock is gone, so the first backup must withdraw its manifest.

Right (docs/backup.md): `prune` "keeps what a running backup needs", so the second run fails, or restores whole. In the control the stalled request succeeds.
"""

import json
import threading

import rig
import s3
from plant import Plant, deliver, found_below, say
from rig import must

FAILURES = {"error": (403, s3.error("ExpiredToken")), "missing": (404, s3.error("NoSuchKey"))}


def case():
    store, c = s3.Store(), Plant().up()
    c.volume("v")
    top = f"{c.mount(1)}/v"
    mail = deliver(f"{top}/ada", 30)
    must(f"emberfs backup init {store.repo}")
    stalled, uploading, fail, go_on = (threading.Event() for _ in range(4))

    def stored(kind):
        return [key for key in list(store.objects) if key.startswith(kind)]

    def intercept(method, key, _):
        if method == "GET" and key.startswith("locks/") and stored("manifests/") and not stalled.is_set():
            stalled.set(), fail.wait()
            return None if rig.CONTROL else FAILURES[rig.VARIANT]
        if method == "PUT" and key.startswith("data/") and stalled.is_set():
            uploading.set(), go_on.wait()

    store.intercept = intercept
    first = rig.spawn(f"emberfs backup run {top} {store.repo}", "first")
    rig.need(stalled.wait(20), "no manifest")
    node = json.loads(must(f"emberfs backup list /v --json {store.repo}"))[0]["node"]
    must(f"emberfs volume move {top} --to {node}"), c.healthy()
    mail |= deliver(f"{top}/ada", 5, "later")
    second = rig.spawn(f"emberfs backup run {top} {store.repo}", "second")
    rig.need(uploading.wait(15), "the second backup has not begun")
    fail.set(), first.wait(20)
    say(f"emberfs backup prune --keep-last 24 {store.repo}")
    go_on.set()
    code = second.wait(20)
    say(f"cat first.log second.log; emberfs backup restore /v --into out --keep-going {store.repo} 2>&1 | tail -2")
    got = found_below("out", mail)
    return bool(code) or got == len(
        mail
    ), f"the second `backup run` has exit code {code}, and {got} of {len(mail)} messages can be restored"


rig.main(case, "etcd etcdctl")
