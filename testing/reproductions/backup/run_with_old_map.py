#!/usr/bin/env python3
"""Node 4's daemon loses its connection to etcd, and a volume is then created on the other three and gets mail. `backup run` of that volume is given on node 4.

VARIANT `path`: node 4 cannot reach etcd. VARIANT `recursive`: only its old connections hang, as after a cut, and the command is `backup run -r MOUNT`.
VARIANT `locate`: as `path`, but the command is `locate`, which must fail or name that volume.
VARIANT `early`: as `locate`, before the node has noticed. `outage`: also, the volume above is down. `no-follow`: as `early`, with that option.
Right (docs/backup.md): "`run` returns when the backups exist", so it fails, or the mail can be restored. The control leaves the connections alone.
"""

import itertools
import re
import socket
import threading
import time

import rig
from plant import REPO, Plant, deliver, found_below, say, schedule
from rig import must


class Proxy:
    def __init__(self):
        self.listener, self.open = socket.create_server(("127.0.0.1", 2479)), threading.Event()
        self.open.set(), rig.background(self.serve)

    def serve(self):
        while True:
            near, far = self.listener.accept()[0], socket.create_connection(("127.0.0.1", 2379))
            rig.background(self.pump, near, far, self.open), rig.background(self.pump, far, near, self.open)

    def pump(self, source, sink, gate):
        try:
            while data := source.recv(65536):
                gate.wait(), sink.sendall(data)
        except OSError:
            pass


def locate_unnoticed(c, proxy):
    """A round counts only if it has ended before node 4 notices the cut. Otherwise the cut is healed and made again."""

    def has_noticed():
        return re.search(r'"map_down": *true', must(f"emberfs status --json {c.mount(4)} || true"))

    for volume in (f"v{it}" for it in itertools.count()):
        rig.until("node 4 following the map", lambda: not has_noticed())
        rig.CONTROL or proxy.open.clear()
        must(f"emberfs volume create --primary 1 --replicas 2,3 {c.mount(1)}/{volume}")
        code, said = say(f"emberfs locate --no-follow {c.mount(4)}/{volume}/ada")
        is_right = bool(code) or said.rstrip().endswith(f"/{volume}")
        if not is_right or not has_noticed():
            return is_right, f"`locate` has exit code {code}: {said}"
        proxy.open.set()


def case():
    c, proxy = Plant(4, tail=schedule()), Proxy()
    c.enroll(4), must(f"sed -i s/:2379/:2479/ {c.config(4)}"), c.up()
    if rig.VARIANT == "no-follow":
        return locate_unnoticed(c, proxy)
    rig.CONTROL or proxy.open.clear()
    if rig.VARIANT == "recursive":
        proxy.open = threading.Event()
        proxy.open.set()
    must(f"emberfs volume create --primary 1 --replicas 2,3 {c.mount(1)}/v")
    if rig.VARIANT == "outage":
        c.kill(1, 2)
        code, said = say(f"emberfs locate {c.mount(4)}/v/ada")
        return bool(code) or said.rstrip().endswith("/v"), f"`locate` has exit code {code}: {said}"
    mail = deliver(f"{c.mount(1)}/v/ada", 30)
    time.sleep(0 if rig.VARIANT in ("recursive", "early") else 12)
    if rig.VARIANT in ("locate", "early"):
        code, said = say(f"emberfs locate {c.mount(4)}/v/ada")
        must(f"emberfs locate {c.mount(4)}/elsewhere")
        return bool(code) or said.rstrip().endswith("/v"), f"`locate` has exit code {code}: {said}"
    code, _ = say(
        f"emberfs backup run -r {c.mount(4)}" if rig.VARIANT == "recursive" else f"emberfs backup run {c.mount(4)}/v"
    )
    say(f"emberfs backup restore /v --into out {REPO}")
    got = found_below("out", mail)
    return bool(code) or got == len(
        mail
    ), f"`backup run` has exit code {code}, and {got} of {len(mail)} messages can be restored"


rig.main(case, "etcd etcdctl")
