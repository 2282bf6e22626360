#!/usr/bin/env python3
"""Postfix, set up by `examples/postfix`, must deliver all the mail that it has accepted, also if its node has a short fault.

Postfix on node 1 gets a steady stream of mail. Its node has up to eight faults, and is healthy again after each.
VARIANT is the fault: cut (for 6 s), crash (of the daemon) or reload. With `-library` after it, Postfix runs under the library.
Right: every accepted message is in the Maildir in the end, or still in the queue. A second copy is allowed. The control has no fault.
Only Postfix's times between retries are shortened.
"""

import itertools
import re
import signal
import time

import rig
import site3

FAULT, _, LIBRARY = (rig.VARIANT or "cut").partition("-")


def case():
    site = site3.Site(["ada"], routing=False, volumes=["/mnt/emberfs/mail"])
    machine, accepted, is_done, numbers = site[1], set(), False, itertools.count()
    site3.start_postfix(
        machine,
        bool(LIBRARY),
        "queue_run_delay = 1s\nminimal_backoff_time = 1s\nmaximal_backoff_time = 2s\n"
        "service_throttle_time = 1s\ntransport_retry_time = 1s",
    )

    def log():
        return rig.contents("postfix1.log").decode()

    def send():
        while not is_done:
            if site3.deliver(1, ["ada@example.org"], subject := f"m{next(numbers)}", port=25)[0].startswith("250"):
                accepted.add(subject)
            time.sleep(0.02)

    senders = [rig.background(send) for _ in range(4)]
    faults = 0
    while faults < 8:
        faults += 1
        machine.must("emberfs volume move /mnt/emberfs/mail --to 1")
        time.sleep(2)
        if rig.CONTROL:
            continue
        if FAULT == "cut":
            machine.cut(), time.sleep(6), machine.heal()
        else:
            rig.need(machine.signal("daemon", {"crash": signal.SIGKILL, "reload": signal.SIGTERM}[FAULT]), "no daemon")
        time.sleep(1)
        site.wait_until_healthy()
        if "status=bounced" in log():
            break
    is_done = True
    [sender.join() for sender in senders]

    def queued():
        return set(
            rig.run(f"grep -rhaoP 'Subject: \\Km\\d+' {machine.dir}/postfix/queue/{{active,incoming,deferred}}")[
                1
            ].split()
        )

    rig.eventually(lambda: not queued(), 20)
    time.sleep(3)
    waiting = queued()
    stored = set(site[2].must("grep -rh ^Subject: /mnt/emberfs/mail/ada/Maildir/new").split())
    bounces = re.findall(r".*to=<ada@.*status=bounced.*", log())
    print(*bounces[:3], sep="\n")
    lost = accepted - stored - waiting
    return (
        not lost,
        f"{len(lost)} of {len(accepted)} accepted messages are gone, and Postfix bounced {len(bounces)}, after {faults * (not rig.CONTROL)} faults",
    )


rig.main(case, "dovecot etcd nft nsenter")
