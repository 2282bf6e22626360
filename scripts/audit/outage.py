"""Measures what the loss of some nodes costs, for `scripts/lose-site` and for the audit's `sites`.

Each node has a directory of records. `load` runs on every node while the fault strikes:

- `emberfs bench mail` delivers to the volumes that the node leads, which gives the p99 of each second.
- A *probe* appends to a file in one volume of a doomed node and fsyncs, and tapes each call. Every such volume has one on
  a replica, and one on the doomed primary.

`report` then reads the probes' files back, and `merge` prints the figures of all nodes.
"""

import json
import math
import os
import random
import statistics
import subprocess
import threading
import time
from collections.abc import Collection, Iterable, Iterator
from concurrent.futures import ProcessPoolExecutor
from contextlib import contextmanager
from dataclasses import dataclass
from itertools import zip_longest
from pathlib import Path
from typing import Any, TextIO

PROBE_REST_SECONDS = 0.5
# A call that takes this long is waiting for a takeover. The shortest lease term is a second.
STALLED_SECONDS = 0.3
# The p99 is compared with its usual value from this long after the loss, and for as long.
SETTLED_SECONDS = 10

Json = dict[str, Any]


def now() -> float:
    """The clock of the times in a node's status."""
    return time.clock_gettime(time.CLOCK_BOOTTIME)


def status(mount: Path) -> Json:
    return dict(json.loads(subprocess.run(["emberfs", "status", "--json", mount], stdout=subprocess.PIPE).stdout))


def message(number: int) -> bytes:
    return f"{number} ".encode().ljust(1023 + number * 2654435761 % 7169, b"x") + b"\n"


@dataclass
class Probe:
    volume: int
    epoch: int
    path: Path
    has_stalled: bool = False

    def run(self, tape: TextIO, stop: threading.Event) -> None:
        number, rest = 0, random.uniform(0, PROBE_REST_SECONDS)
        while not stop.wait(rest):
            began = now()
            try:
                with self.path.open("ab", buffering=0) as file:
                    file.write(message(number))
                    os.fsync(file.fileno())
                is_synced = True
            except OSError:
                is_synced = False
            ended = now()
            self.has_stalled |= ended - began > STALLED_SECONDS
            os.write(tape.fileno(), json.dumps([str(self.path), number, began, ended, is_synced]).encode() + b"\n")
            number, rest = number + 1, PROBE_REST_SECONDS


def watch_expiries(mount: Path, probes: list[Probe], asker: ProcessPoolExecutor, until: float) -> dict[str, float]:
    """When this replica's promise expired, for each probe whose volume is taken over. A later handover overwrites that."""
    expiries: dict[str, float] = {}
    while now() < until:
        time.sleep(0.5)
        awaited = [it for it in probes if str(it.path) not in expiries]
        if any(it.has_stalled for it in awaited):
            for probe in awaited:
                probe.has_stalled = False
            copies = {it["volume"]: it for it in asker.submit(status, mount).result()["engine"]["replication"]["volumes"]}
            for probe in awaited:
                if copies[probe.volume]["epoch"] > probe.epoch and copies[probe.volume]["promise_expired"]:
                    expiries[str(probe.path)] = copies[probe.volume]["promise_expired"] / 1e9
    return expiries


def processor_seconds(pid: int) -> float:
    fields = Path(f"/proc/{pid}/stat").read_text().split()
    return (int(fields[13]) + int(fields[14])) / os.sysconf("SC_CLK_TCK")


def load(mount: Path, records: Path, doomed: Collection[int], seconds: int, rate: int, processes: int) -> None:
    """Runs one node's load. `records` must be new, and outlast the fault."""
    records.mkdir(parents=True)
    # A child of this process would close the probes' files, and so wait for their takeovers.
    with ProcessPoolExecutor(1) as asker, (records / "tape").open("a") as tape, (records / "mail").open("w") as mail:
        first = asker.submit(status, mount).result()
        node, probes, led = first["node"], [], []
        for it in first["placements"]:
            directory = mount / it["path"][1:] / f"{records.name}-{node}"
            survivors = sorted(set(it["copies"]) - set(doomed))
            if it["primary"] == node:
                led.append(f"--dir={directory}")
            if it["primary"] in doomed and node in (it["primary"], survivors[it["volume"] % len(survivors)]):
                probes.append(Probe(it["volume"], it["epoch"], directory.with_suffix(".probe")))
        facts = {"node": node, "is_doomed": node in doomed, "booted": time.time() - now(), "expiries": {}}
        (records / "facts").write_text(json.dumps(facts))

        options = f"--mailboxes {10 * len(led)} --rate {rate} --processes {processes} --seconds {seconds} --warmup 2"
        bench = subprocess.Popen([*f"emberfs exec -- emberfs bench mail --spin 0 --json {options}".split(), *led], stdout=mail)
        stop, began, used = threading.Event(), now(), processor_seconds(first["pid"])
        threads = [threading.Thread(target=it.run, args=[tape, stop], daemon=True) for it in probes]
        for thread in threads:
            thread.start()
        try:
            facts["expiries"] = watch_expiries(mount, [] if node in doomed else probes, asker, began + seconds)
            if node not in doomed:
                memory = Path(f"/proc/{first['pid']}/status").read_text().partition("RssAnon:")[2]
                facts["costs"] = {
                    "peers before any loss": sum(peer["connected"] for peer in first["peers"]),
                    "daemon's cores": (processor_seconds(first["pid"]) - used) / (now() - began),
                    "heap, MiB": int(memory.split()[0]) / 1024,
                }
        finally:
            stop.set()
            bench.wait()
        for thread in threads:
            thread.join()
        (records / "facts").write_text(json.dumps(facts))


def read_tape(tape: Path) -> list[list[Any]]:
    return [json.loads(line) for line in tape.read_text().splitlines()]


def check(calls: list[list[Any]]) -> Json:
    """Reads the probes' files back. A synced message counts as lost unless it is there once, and in its turn."""
    synced: dict[str, list[bytes]] = {}
    for path, number, _, _, is_synced in calls:
        if is_synced:
            synced.setdefault(path, []).append(message(number))
    lost = 0
    for path, expected in synced.items():
        kept = filter(set(expected).__contains__, Path(path).read_bytes().splitlines(keepends=True))
        lost += sum(one != other for one, other in zip_longest(expected, kept))
    return {"fsyncs": len(calls), "failed": sum(not call[4] for call in calls), "lost": lost}


@contextmanager
def probing(paths: Iterable[Path], tape: Path) -> Iterator[None]:
    """Keeps a probe running on each of these files."""
    with tape.open("w") as file:
        stop = threading.Event()
        threads = [threading.Thread(target=Probe(0, 0, path).run, args=[file, stop], daemon=True) for path in paths]
        for thread in threads:
            thread.start()
        try:
            yield
        finally:
            stop.set()
            for thread in threads:
                thread.join()


def report(records: Path) -> Json:
    """Checks one node's probes. A doomed node does so once it is back. Times are in seconds of the wall clock."""
    facts: Json = json.loads((records / "facts").read_text())
    calls = read_tape(records / "tape")
    synced = [call[:4] for call in calls if call[4]]
    facts |= check(calls) | {"p99": [], "takeovers": []}
    if facts["is_doomed"]:
        return facts
    for probed, expiry in facts.pop("expiries").items():
        later = ((began, ended) for path, _, began, ended in synced if path == probed and ended > expiry)
        began, ended = next(later, (expiry, math.inf))
        facts["takeovers"].append({"stalled": facts["booted"] + began, "wait": ended - began, "late": ended - expiry})
    facts["probes"] = len({call[0] for call in calls})
    mail = json.loads((records / "mail").read_text().splitlines()[-1])
    facts["fsyncs"] += mail["ops"]
    facts["failed"] += mail["errors"]
    facts["lost"] += mail["checked"]["wrong_files"]
    started = facts["booted"] + mail["started_s"]
    facts["p99"] = [(started + at, it["p99_us"] / 1e3 if it["ops"] else math.inf) for at, it in enumerate(mail["per_second"])]
    return facts


def spread(values: Iterable[float]) -> str:
    ordered = sorted(values)
    return f"{statistics.median(ordered):.2f}" + (f" ({ordered[0]:.2f} to {ordered[-1]:.2f})" if ordered[1:] else "")


def merge(reports: list[Json]) -> bool:
    """Prints medians, with the extremes in brackets. Returns whether nothing was lost, and no survivor's call failed."""
    survivors, doomed = [it for it in reports if not it["is_doomed"]], [it for it in reports if it["is_doomed"]]
    for name, group in (("surviving", survivors), ("lost", doomed)):
        if group:
            print(f"{len(group)} {name}:", ", ".join(f"{sum(it[key] for it in group)} {key}" for key in ("fsyncs", "failed", "lost")))
    if survivors:
        print("; ".join(f"{key} {spread(it['costs'][key] for it in survivors)}" for key in survivors[0]["costs"]))
        print_times(survivors)
    return not any(it["lost"] for it in reports) and not any(it["failed"] for it in survivors)


def print_times(survivors: list[Json]) -> None:
    takeovers = [takeover for it in survivors for takeover in it["takeovers"]]
    samples = [sample for it in survivors for sample in it["p99"]]
    # The probes stall evenly over the rest that follows the loss.
    loss = statistics.median(it["stalled"] for it in takeovers) - PROBE_REST_SECONDS / 2 if takeovers else min(samples)[0]
    seconds: dict[int, list[float]] = {}
    for at, p99 in sorted(samples):
        seconds.setdefault(math.floor(at - loss), []).append(p99)
    medians = (f"{'| ' if takeovers and at == 0 else ''}{statistics.median(it):.3g}" for at, it in seconds.items())
    print("p99 of each second, ms:", *medians)
    if probes := sum(it["probes"] for it in survivors):
        print(f"{len(takeovers)} of {probes} volumes were taken over")
    if takeovers:
        print(f"served {spread(it['late'] for it in takeovers)} s after expiry; a call waited {spread(it['wait'] for it in takeovers)} s")
        usual = [p99 for at, p99 in samples if at + 2 < loss]
        later = [p99 for at, p99 in samples if SETTLED_SECONDS <= at - loss < 2 * SETTLED_SECONDS]
        if usual and later:
            before, after = statistics.median(usual), statistics.median(later)
            print(f"p99 {before:.2f} ms before the loss (|), {after:.2f} from {SETTLED_SECONDS} s after: {after / before:.2f} times")
