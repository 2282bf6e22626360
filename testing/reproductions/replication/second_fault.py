#!/usr/bin/env python3
"""A second server fails, once thin copies have taken the seats of the first that failed.

VARIANT `site`: nine nodes lose a site, and then a server. `reboot`: of five nodes one dies, and a primary reboots.
`last`: only a primary and a thin copy confirm some writes, also into the ballast. That primary dies, and the other
full copy returns.
Right: every volume goes on confirming writes without an operator, and all that was confirmed can be read.
The ballast has not been copied, and the first nodes get their seats back when they return.
The control has no first fault.
"""

import json
import os
import time
from functools import partial
from pathlib import Path

import rig
from fleet import Fleet
from rig import must, run, until

BALLAST_MB = 24


class Mail:
    """Appends to a file in each volume, and remembers what was confirmed."""

    def __init__(self, top: str, volumes: list[str]) -> None:
        self.top, self.volumes = top, volumes
        self.confirmed: dict[str, bytes] = {}

    def deliver(self, volume: str) -> bool:
        """An error may fence the writer, so each delivery has a process and a file of its own."""
        name, data = f"{volume}/{time.monotonic_ns()}", os.urandom(6000)
        Path("message").write_bytes(data)
        is_confirmed = run(f"dd if=message of={self.top}/{name} conv=fsync")[0] == 0
        self.confirmed.update({name: data} if is_confirmed else {})
        return is_confirmed

    def edit(self, name: str) -> None:
        """Overwrites parts of a file's blocks, and appends to it."""
        data = bytearray(self.confirmed[name])
        with open(f"{self.top}/{name}", "r+b", buffering=0) as file:
            for offset in [*range(50, len(data), 1_000_003), len(data)]:
                data[offset : offset + 100] = part = os.urandom(100)
                os.pwrite(file.fileno(), part, offset)
            os.fsync(file.fileno())
        self.confirmed[name] = bytes(data)

    def stopped_volumes(self) -> list[str]:
        deadline = time.monotonic() + 40
        return [
            it for it in self.volumes if not rig.eventually(partial(self.deliver, it), deadline - time.monotonic())
        ]

    def lost(self, top: str) -> list[str]:
        return [name for name, data in self.confirmed.items() if rig.contents(f"{top}/{name}") != data]


def case() -> tuple[bool, str]:
    if rig.VARIANT == "site":
        fleet, first, writer, reader = Fleet(9, "--thin-after 2", sites=3), [1, 4, 7], 3, 5
        places = [(1, 2, 3), (2, 4, 6), (3, 2, 7), (2, 9, 1), (5, 6, 4)]
    else:
        fleet, first, writer, reader = Fleet(5, "--thin-after 2"), [3], 4, 5
        places = [(2, 1, 3)] if rig.VARIANT == "last" else [(1, 2, 3), (2, 3, 1), (3, 1, 2)]
    first = [] if rig.CONTROL else first
    mail = Mail(fleet.mount(writer), [f"v{number}" for number in range(len(places))])
    for volume, (primary, *replicas) in zip(mail.volumes, places, strict=True):
        fleet.volume(volume, primary=primary, replicas=",".join(map(str, replicas)))
        mail.confirmed[f"{volume}/ballast"] = ballast = os.urandom(BALLAST_MB << 20)
        rig.save(f"{fleet.mount(primary)}/{volume}/ballast", ballast)
    until("a healthy cluster", fleet.is_well)
    rig.need(not mail.stopped_volumes(), "a volume took no write before any fault")

    def copies() -> list[dict]:
        up = filter(fleet.is_up, fleet.nodes)
        reports = [json.loads(run(f"emberfs status --json {fleet.mount(node)}")[1]) for node in up]
        return [copy for it in reports for copy in it["engine"]["replication"]["volumes"]]

    def is_seated(copy: dict) -> bool:
        is_settled = copy["joining"] is None and all(it["node"] not in first for it in copy["replicas"])
        return is_settled and copy["waiting_for"] is None

    began = time.monotonic()
    fleet.kill(*first)
    until("the seats", lambda: not mail.stopped_volumes() and all(map(is_seated, copies())))
    seated_s, imported_mb = time.monotonic() - began, sum(it["bytes_imported"] for it in copies()) >> 20
    must(f"emberfs ok-to-stop 2 --wait 20 {fleet.mount(writer)}")

    if rig.VARIANT == "last" and not rig.CONTROL:
        fleet.cut(1)
        rig.need(not [it for _ in range(20) for it in mail.stopped_volumes()], "the thin copy confirms nothing")
        mail.edit("v0/ballast")
    fleet.kill(2)
    fleet.heal()
    if rig.VARIANT == "reboot":
        time.sleep(5)
        fleet.start(2)
    stopped = mail.stopped_volumes()
    if stopped:
        return False, f"{len(stopped)} of {len(places)} volumes have stopped"
    lost = mail.lost(fleet.mount(reader))

    fleet.start(*(node for node in fleet.nodes if not fleet.is_up(node)))
    has_healed = rig.eventually(lambda: fleet.is_well() and not any(it.get("thin") for it in copies()), 60)
    holders = [{it["primary"], *it["replicas"]} for it in (fleet.locate(writer, it) for it in mail.volumes)]
    is_kept = holders == list(map(set, places))
    agree = has_healed and all(run(f"emberfs fsck {mail.top}/{it}")[0] == 0 for it in mail.volumes)
    return not lost and imported_mb < BALLAST_MB and is_kept and agree, (
        f"the seats took {seated_s:.1f} s and {imported_mb} MB; {len(lost)} of {len(mail.confirmed)} files are lost; "
        f"the owners have {'' if is_kept else 'not '}returned; the copies {'' if agree else 'do not '}agree"
    )


rig.main(case, "etcd etcdctl nft")
