#!/usr/bin/env python3
"""A primary's daemon runs for 10 ms in every 100 (`starved`), or its server is 100 ms away (`far`), while another server delivers mail.

Right: its volumes move, once each, no delivery fails, and `status` names the node.
Control: all servers are 100 ms apart, and nothing may move.
"""

import signal
import time

import rig
from faults import Mail, Wire
from fleet import Fleet, send

VOLUMES = [f"v{number}" for number in range(4)]


def starve(pids: list[int]) -> None:
    while True:
        send(pids, signal.SIGSTOP), time.sleep(0.09 - time.monotonic() % 0.1 % 0.09)
        send(pids, signal.SIGCONT), time.sleep(0.1 - time.monotonic() % 0.1)


def case() -> tuple[bool, str]:
    f = Fleet(4, start=False)
    wires = [Wire(n) for n in (f.nodes if rig.CONTROL else [1] if rig.VARIANT == "far" else [])]
    f.start(*f.nodes), rig.until("a healthy cluster", f.is_well), f.volume(*VOLUMES)
    epochs = sum(f.locate(4, it)["epoch"] for it in VOLUMES)
    mails, began = [Mail(f"{f.mount(4)}/{it}") for it in VOLUMES], time.monotonic()
    for wire in wires:
        wire.delay(25 if rig.CONTROL else 50)
    if not wires:
        rig.background(starve, f.daemon(1))
    has_left = rig.eventually(lambda: all(f.locate(4, it)["primary"] != 1 for it in VOLUMES), 30)
    took = time.monotonic() - began
    is_named = rig.eventually(lambda: "Node 1 answers slowly" in rig.run(f"emberfs status --cluster {f.mount(4)}")[1], 10)
    moves = sum(f.locate(4, it)["epoch"] for it in VOLUMES) - epochs
    failed = sum(mail.end()[1] for mail in mails)
    right = (False, 0, False, 0) if rig.CONTROL else (True, len(VOLUMES), True, 0)
    figure = f"{moves} moves in {took:.1f} s, reported: {is_named}, {failed} deliveries failed"
    return (has_left, moves, is_named, failed) == right, figure


rig.main(case, "etcd etcdctl nft cc")
