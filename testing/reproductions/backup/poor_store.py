#!/usr/bin/env python3
"""A store that works, but poorly.

VARIANT `uplink`: all uploads share a link of 2 Mbit/s. The volume holds 10 MB, which take 40 s.
VARIANT `cut`: one connection breaks in the middle of a listing, during a restore.

Right: the backup ends within 150 s. And (docs/backup.md) "A request to S3 is repeated for five minutes", so the restore succeeds.
The controls have a link of 4 Mbit/s, and a connection that breaks before the answer begins.
"""

import io
import threading
import time

import rig
import s3
from plant import Plant, deliver, found_below, say
from rig import must


def case():
    store, c = s3.Store(), Plant().up()
    must(f"emberfs backup init {store.repo}")
    return (uplink if rig.VARIANT == "uplink" else cut)(store, c.mount(1))


def uplink(store, top):
    deliver(f"{top}/ada", 10, size=10**6)
    link, rate, sent, serve = threading.Lock(), 5e5 if rig.CONTROL else 2.5e5, [0, 0], s3.Handler.serve

    def put(self):
        body, size, socket = b"", int(self.headers["Content-Length"]), self.rfile
        while len(body) < size:
            part = socket.read(min(32768, size - len(body)))
            if not part:
                self.close_connection = True
                return
            with link:
                sent[:] = sent[0] + len(part), max(sent[1], time.time()) + len(part) / rate
                until = sent[1]
            body += part
            time.sleep(max(0, until - time.time()))
        self.rfile = io.BytesIO(body)
        serve(self)
        self.rfile = socket

    s3.Handler.do_PUT, began = put, time.time()
    code, _ = say(f"emberfs backup run {top} {store.repo}", limit=150)
    stored = sum(len(it[0]) for it in store.objects.values())
    return (
        not code,
        f"exit code {code} after {time.time() - began:.0f} s: {sent[0] / 1e6:.0f} MB were sent, and {stored / 1e6:.0f} MB stored",
    )


def cut(store, top):
    mail, reply, cuts = deliver(f"{top}/ada", 20), s3.Handler.reply, []
    must(f"emberfs backup run {top} {store.repo}")

    def once(self, status, body=b"", **headers):
        if cuts or "list-type" not in self.path:
            return reply(self, status, body, **headers)
        cuts.append(self.path)
        self.close_connection = True
        rig.CONTROL or reply(self, status, body[: len(body) // 2], Content_Length=len(body))

    s3.Handler.reply, began = once, time.time()
    code, _ = say(f"emberfs backup restore / --into out {store.repo}")
    rig.need(cuts, "the restore asked for no listing")
    return (
        not code,
        f"exit code {code} after {time.time() - began:.1f} s, with {found_below('out', mail)} of {len(mail)} messages",
    )


rig.main(case, "etcd etcdctl")
