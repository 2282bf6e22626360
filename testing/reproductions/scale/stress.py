#!/usr/bin/env python3
"""Runs crowd.c on four machines through one fault after another, and judges its record.

VARIANT is LOAD:FAULTS:SEED[:untrusted][:overlap][:strict], such as heavy:crash,wipe:1. Right is: no BAD line, no panic, no hang, and a healthy
cluster whose fsck passes at the end. Errors and slow calls are printed beside the faults.
With `strict`, no call may fail either: that is right for reloads and moves. `reload@3` aims at one node. The control has no faults.
"""

import collections
import glob
import os
import random
import re
import shutil
import signal
import subprocess
import time

import rig
from machines import Machines
from rig import must, run

HERE = os.path.dirname(os.path.abspath(__file__))
# Volumes, files for each appender, and (role, processes for each machine and way, pause in microseconds, targets).
LOADS = {
    "crowd": (2, 50, [("index", 38, 20000, 1), ("mail", 12, 200000, 0), ("rmail", 2, 10000, 96)]),
    "locks": (3, 50, [("index", 30, 20000, 3), ("mail", 4, 100000, 0), ("rmail", 2, 10000, 32)]),
    "heavy": (
        3,
        50,
        [
            ("block", 2, 15000, 0),
            ("rblock", 1, 5000, 12),
            ("mail", 2, 30000, 0),
            ("rmail", 1, 10000, 16),
            ("index", 2, 20000, 2),
            ("append", 1, 5000, 0),
        ],
    ),
    "files": (3, 2500, [("append", 1, 1000, 0), ("rappend", 1, 300, 8), ("mail", 2, 30000, 0), ("rmail", 1, 2000, 16)]),
    "volumes": (
        151,
        30,
        [
            ("append", 4, 20000, 0),
            ("rappend", 1, 2000, 32),
            ("mail", 25, 200000, 0),
            ("rmail", 2, 3000, 200),
            ("block", 1, 100000, 0),
            ("index", 3, 20000, 3),
        ],
    ),
}


def case():
    name, faults, seed, *more = rig.VARIANT.split(":")
    (volumes, files, roles), dice = LOADS[name], random.Random(seed)
    must(f"cc -O2 -w -o crowd {HERE}/crowd.c")
    m = Machines(4, trusted="untrusted" not in more, disk_mb=int(os.environ.get("DISK_MB", 900)), journal_mb=32)
    for n in m.nodes[:volumes]:
        m.volume(*[f"v{v}" for v in range(n, volumes + 1, 4)], primary=n, replicas=f"{n % 4 + 1},{(n + 1) % 4 + 1}")
    tape, clients, events, pauses, complaints = open("tape", "a"), {}, [], [], []

    def crowd(n, words, env):
        return subprocess.Popen(
            f"./crowd record {m.mount(n)} {n} {volumes} {words}".split(),
            stdout=tape,
            stderr=tape,
            env=os.environ | env | {"FILES": str(files)},
            start_new_session=True,
        )

    def load(n, env=None):
        clients[n] = [
            crowd(
                n, f"{role} {(2 * n - 2 + way) * count} {count} {pause} {targets}", (env or {}) | [{}, rig.LIBRARY][way]
            )
            for role, count, pause, targets in roles + [("keeper", 3, 100000, 0)]
            for way in (0, 1)
        ]

    def signal_clients(n, number):
        for client in clients[n]:
            os.killpg(client.pid, number)

    def note(text):
        events.append((time.monotonic(), text))

    def rot(n):
        names = [it for it in glob.glob(f"disk{n}/data/**", recursive=True) if "segment" in it and os.path.isfile(it)]
        for _ in range(300 if names else 0):
            try:
                with open(dice.choice(names), "r+b") as file:
                    file.seek(dice.randrange(max(1, file.seek(0, 2) - 8))), file.write(dice.randbytes(8))
            except OSError:
                pass

    def inject(fault, n, seconds):
        if fault in ("power", "wipe"):
            (
                m.isolate(n),
                signal_clients(n, signal.SIGSTOP),
                m.signal(n, signal.SIGSTOP),
                signal_clients(n, signal.SIGKILL),
                m.kill(n),
            )
            runtime_dir = re.search(rf"(/dev/shm/emberfs-\w+)\S* {m.mount(n)} ", open("/proc/mounts").read())
            run(f"umount -l {m.mount(n)}"), shutil.rmtree(runtime_dir[1])
            if fault == "wipe":
                shutil.rmtree(f"disk{n}/data")
            time.sleep(seconds), m.heal(n), m.boot(n)
            if not rig.eventually(lambda: run(f"stat {m.mount(n)}/v1", limit=8)[0] == 0, 25):
                complaints.append(f"node {n} did not come back")
            load(n, {"AGAIN": "1"})
        elif fault == "pause":
            began = time.monotonic()
            signal_clients(n, signal.SIGSTOP), m.signal(n, signal.SIGSTOP), time.sleep(seconds)
            signal_clients(n, signal.SIGCONT), m.signal(n, signal.SIGCONT)
            pauses.append((f"n{n}", began, time.monotonic()))
        elif fault == "cut":
            m.isolate(n), time.sleep(seconds), m.heal(n)
        elif fault == "full":
            run(f"while :; do cat /dev/zero >>disk{n}/filler; sleep 0.05; done 2>/dev/null", limit=seconds + 3)
            os.unlink(f"disk{n}/filler")
        elif fault == "move":
            for v in range(1, min(volumes, 4) + 1):
                run(f"emberfs volume move {m.mount(n)}/v{v} --to {(v - 1 + dice.randrange(3)) % 4 + 1}", limit=10)
        else:
            {"crash": m.crash_daemon, "reload": m.reload, "rot": rot}[fault](n)

    for n in m.nodes:
        load(n)
    start = time.monotonic()
    time.sleep(6)
    while time.monotonic() < start + int(os.environ.get("SECONDS_OF_LOAD", 75)):
        fault, n, seconds = dice.choice(faults.split(",")), dice.choice(m.nodes), dice.choice([1, 2.5, 3.2, 4, 6])
        fault, _, only = fault.partition("@")
        n = int(only or (2 if fault == "rot" else n))
        if not rig.CONTROL:
            if "overlap" in more:
                other = (
                    dice.choice(["pause", "cut", "crash", "reload", "move"]),
                    dice.choice([it for it in m.nodes if it != n]),
                    dice.choice([1, 2.5, 4]),
                )
                note("> {} {} for {}".format(*other))
                thread = rig.background(inject, *other)
                time.sleep(dice.random() * 3)
            note(f"> {fault} {n} for {seconds}"), inject(fault, n, seconds)
            "overlap" in more and thread.join()
        time.sleep(3)
        is_well = rig.eventually(lambda n=n: m.is_healthy(n, "--cluster") or time.sleep(0.5), 15)
        note(
            f"  {'well' if is_well else 'UNWELL ' + run(f'emberfs status --cluster {m.mount(n)}')[1][-600:]} {[m.usage(n) for n in m.nodes]}"
        )
    with open("record", "r+b") as record:
        record.write(b"\1")
    if not rig.eventually(lambda: all(it.poll() is not None for n in m.nodes for it in clients[n]), 20):
        complaints.append("clients hang: " + run("ps -C crowd -o pid,stat,wchan:20,args | head -20")[1])
    if not rig.eventually(lambda: m.is_healthy(1, "--cluster"), 20):
        complaints.append(run(f"emberfs status --cluster {m.mount(1)}")[1])
    finals = [crowd(n, "final", rig.LIBRARY if n % 2 else {}) for n in m.nodes]
    complaints += ["the last scan failed" for it in finals if it.wait(40)]
    for v in range(1, min(volumes, 3) + 1):
        fsck = f"emberfs fsck --rate-mb 1000 {m.mount(1)}/v{v}"
        code, said = run(f"{fsck} || (sleep 3; {fsck})", limit=20)
        complaints += [f"fsck: {code} {said[-500:]}"] * (code != 0)
    groups = collections.defaultdict(list)
    for line in open("tape", errors="replace"):
        kind, at, node, way, role, _, *rest = line.split() + [""] * 6
        if kind == "SLOW":
            took = float(rest[0])
            if (
                took
                - sum(
                    max(0, min(end, float(at)) - max(began, float(at) - took))
                    for who, began, end in pauses
                    if who == node
                )
                < 5
            ):
                continue
        if kind in ("ERR", "SLOW", "LOCKWAIT"):
            after = max([it for it, text in events if it < float(at) and text[0] == ">"], default=0)
            groups[after, kind, node, rest[0] if kind == "ERR" else ""].append(
                (float(at), f"{way}-{role}-{rest[1 + (kind == 'ERR')].split('(')[0]}", float(rest[kind == "ERR"]))
            )
        elif kind == "BAD":
            complaints.append(f"{float(at) - start:.1f} {line.strip()}")
        elif kind != "FINAL" or node == "n1":
            print(line.strip())
    for (_, *key), calls in groups.items():
        events.append(
            (
                calls[0][0],
                f"      {' '.join(key)} x{len(calls)} until {calls[-1][0] - start:.1f}, longest {max(it[2] for it in calls)}: "
                + " ".join(f"{k}:{v}" for k, v in collections.Counter(it[1] for it in calls).most_common(4)),
            )
        )
    for at, text in sorted(events):
        print(f"{at - start:6.1f} {text}")
    complaints += m.panics()
    if "strict" in more:
        complaints += [
            f"{node} {it[1]} gave {errno}"
            for (_, kind, node, errno), calls in groups.items()
            if kind == "ERR"
            for it in calls
        ]
    print(*complaints[:12], sep="\n")
    if keep := os.environ.get("KEEP_LOGS"):
        run(
            f"mkdir -p {keep} && cp node*.log tape {keep} && echo {start} {time.time() - time.monotonic() + start} >{keep}/start"
        )
    return not complaints, f"{len(complaints)} complaints"


rig.main(case, "cc etcd etcdctl nsenter")
