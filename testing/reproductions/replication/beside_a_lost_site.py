#!/usr/bin/env python3
"""Six nodes lose a site, and thin copies take its seats.

VARIANT `reboots`: each survivor reboots in turn, as the runbook says.
Right: `ok-to-stop` agrees each time, but not to a second site, and no call on another server fails.
VARIANT `reseat`: a second site is lost, with a thin and a full copy of one volume, and the first returns.
Right: the volume waits until the operator has given that site up and accepted the loss. It then has every file.
"""

import itertools
import json
import os
import threading

import rig
from fleet import Fleet
from rig import must, run, until

FIRST_SITE, SURVIVORS = [1, 4], [2, 3, 5, 6]
PLACES = {"v0": (2, 3, 1), "v1": (3, 5, 4), "v2": (5, 6, 1), "v3": (6, 2, 4)}


class Mail:
    """Delivers to every volume through one node, until it is stopped."""

    confirmed: dict[str, bytes] = {}
    errors: list[str] = []

    def __init__(self, top: str) -> None:
        self.is_stopped = threading.Event()
        self.threads = [rig.background(self.deliver, top, volume) for volume in PLACES]

    def deliver(self, top: str, volume: str) -> None:
        while not self.is_stopped.wait(0.02):
            name, data = f"{volume}/{os.urandom(8).hex()}", os.urandom(3000)
            try:
                rig.save(f"{top}/{name}", data)
                self.confirmed[name] = data
            except OSError as error:
                self.errors.append(f"{top}/{name}: {error}")

    def stop(self) -> None:
        self.is_stopped.set()
        for thread in self.threads:
            thread.join()


def reboot_in_turn(fleet: Fleet) -> list[str]:
    wrong = [] if run("emberfs ok-to-stop --site s2 m3")[0] else ["a second site may stop"]
    for node, other in itertools.pairwise([*SURVIVORS, SURVIVORS[0]]):
        mail = Mail(fleet.mount(other))
        must(f"emberfs ok-to-stop {node} --wait 30 m{other}")
        fleet.stop(node)
        count = len(Mail.confirmed)
        until("mail without that node", lambda count=count: len(Mail.confirmed) > count + 40 or Mail.errors)
        fleet.start(node)
        until("its return", lambda node=node: fleet.is_mounted(node) and rig.serves(fleet.mount(node)))
        mail.stop()
    return wrong + Mail.errors


def reseat(fleet: Fleet) -> list[str]:
    mail = Mail(fleet.mount(2))
    until("some mail", lambda: len(Mail.confirmed) > 100)
    mail.stop()
    fleet.kill(3, 6)
    fleet.start(*FIRST_SITE)
    until("the first site", lambda: all(map(fleet.is_mounted, FIRST_SITE)))
    wrong = ["a loss is offered at once"] * ("nothing has been changed" in run("emberfs accept-loss --all m2")[1])
    until("the give-up", lambda: run("emberfs give-up --site s3 --without-catching-up m2")[0] == 0)
    until("the loss", lambda: "node 1 takes its seat back" in run("emberfs accept-loss --all m2")[1])

    def is_served() -> bool:
        for node in 2, 5:
            run(f"emberfs accept-loss --all --yes m{node}")
        return all(rig.serves(f"m5/{volume}") for volume in PLACES)

    wrong += ["a volume stays down"] * (not rig.eventually(is_served, 40))
    fleet.start(3, 6)
    return wrong


def case() -> tuple[bool, str]:
    fleet = Fleet(6, "--thin-after 1", sites=3)
    for volume, (primary, *replicas) in PLACES.items():
        fleet.volume(volume, primary=primary, replicas=",".join(map(str, replicas)))
        Mail.confirmed[f"{volume}/old"] = old = os.urandom(500_000)
        rig.save(f"m{primary}/{volume}/old", old)
    until("a healthy cluster", fleet.is_well)

    def are_all_seated() -> bool:
        volumes = json.loads(run("emberfs status --cluster --json m2")[1])["volumes"]
        return all(it["primary"] and not set(FIRST_SITE) & set(it["copies"]) for it in volumes)

    fleet.kill(*FIRST_SITE)
    until("the seats", are_all_seated)
    wrong = reboot_in_turn(fleet) if rig.VARIANT == "reboots" else reseat(fleet)
    wrong += [f"{name} is lost" for name, data in Mail.confirmed.items() if rig.contents(f"m5/{name}") != data]
    fleet.start(*(node for node in fleet.nodes if not fleet.is_up(node)))
    wrong += ["the cluster does not heal"] * (not rig.eventually(fleet.is_well, 60))
    return not wrong, f"of {len(Mail.confirmed)} files; wrong: {'; '.join(wrong[:5]) or 'nothing'}"


rig.main(case, "etcd etcdctl nft")
