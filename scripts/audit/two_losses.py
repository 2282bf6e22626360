"""A site and then a server are lost, while every server has a server's load. See README.md."""

# mypy: allow-untyped-calls

import json
import math
import statistics
import subprocess
import sys
import time
from collections import defaultdict
from collections.abc import Iterator
from itertools import pairwise
from pathlib import Path
from typing import Any

import outage
import peak
from common import MOUNT, Site, wait_for
from rack import VOLUMES_PER_NODE
from sites import nodes_of

# The whole load is a survivor's, which leads half as many volumes again.
SURVIVOR_LEADS = VOLUMES_PER_NODE * 3 // 2
MAILBOXES_PER_PROCESS = 8
# The users of a volume that is taken over later than this before the end stay away.
SHORTEST_LOAD_SECONDS = 8
LIMIT_SECONDS = 5

Json = dict[str, Any]


def start_users(paths: list[str], percent: int, log: Path, *options: str) -> subprocess.Popen[str]:
    """Offers these volumes their share of the load."""
    share = len(paths) / SURVIVOR_LEADS
    processes = math.ceil(peak.PROCESSES * share)
    command = f"""emberfs exec -- emberfs bench server --keep --json --percent={max(1, round(percent * share))}
        --processes={processes} --mailboxes={processes * MAILBOXES_PER_PROCESS}""".split()
    command += [*options, *(f"--dir={MOUNT}{it}" for it in paths)]
    with log.open("a") as errors:
        return subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=errors, text=True)


def placements(status: Json) -> dict[str, Json]:
    return {it["path"]: it for it in status["placements"] if it["path"] != "/"}


def survive(site: Site, name: str, percent: str, seconds: str, lost_site: str, lost_server: str) -> None:
    """Runs on every server. The users of a lost primary follow each of its volumes to the successor."""
    records, first_lost = site.work / name, set(nodes_of(site, lost_site))
    doomed = first_lost | set(nodes_of(site, lost_server))
    records.mkdir()
    placed = placements(outage.status(MOUNT))
    primaries = {path: it["primary"] for path, it in placed.items()}
    led = [path for path, primary in primaries.items() if primary == site.node]
    loads = [start_users(led, int(percent), records / "log", f"--seconds={seconds}", "--warmup=0", "--cue")]
    assert loads[0].stdin and loads[0].stdout
    if loads[0].stdout.readline() != "ready\n":
        sys.exit((records / "log").read_text())
    site.upload(f"{name}-{site.node}.ready", b"")
    start = peak.announced_start(site, name)
    time.sleep(max(0, start - time.time()))
    print(file=loads[0].stdin, flush=True)
    facts: Json = {"node": site.node, "zero": start - time.time() + outage.now(), "seating": [], "loads": []}
    facts["is_doomed"] = site.node in doomed
    (records / "facts").write_text(json.dumps(facts))
    probed = [MOUNT / path[1:] / f"{name}-{site.node}.probe" for path in placed]
    with subprocess.Popen([*map(str, site.command("probe", name, seconds, *probed))]):
        while (left := start + int(seconds) - time.time()) > 0:
            time.sleep(1)
            status = outage.status(MOUNT)
            placed = placements(status)
            led = [path for path, it in placed.items() if it["primary"] == site.node]
            gained = [path for path in led if primaries.get(path) in doomed - {site.node}]
            if gained and left > SHORTEST_LOAD_SECONDS:
                loads.append(start_users(gained, int(percent), records / "log", f"--seconds={int(left) - 2}", "--warmup=0"))
            primaries |= {path: it["primary"] for path, it in placed.items() if it["primary"]}
            unseated = sum(bool(first_lost & set(placed[it]["copies"])) for it in led)
            facts["seating"].append([time.time() - start, unseated, status["store"]["exported_bytes"]])
    facts["loads"] = [json.loads(it.communicate()[0] or "null") for it in loads]
    facts["log"] = (records / "log").read_text()
    (records / "facts").write_text(json.dumps(facts))


def probe(site: Site, name: str, seconds: str, *paths: str) -> None:
    """Runs in a process of its own, since a child would close the probes' files, and so wait for their takeovers."""
    with outage.probing(map(Path, paths), site.work / name / "tape"):
        time.sleep(int(seconds))


def start_together(site: Site, name: str) -> None:
    wait_for("the servers", lambda: len(list(site.work.glob(f"{name}-*.ready"))) == len(site.servers), peak.READY_SECONDS)
    site.upload(f"{name}.start", str(time.time() + peak.LEAD_SECONDS).encode())


def await_seats(site: Site, lost_site: str, seconds: str) -> None:
    """Waits until none of this node's volumes counts on the lost site."""
    lost = set(nodes_of(site, lost_site))
    wait_for("thin copies", lambda: not any(lost & set(it["copies"]) for it in placements(outage.status(MOUNT)).values()), int(seconds), step=1)


def hand_in(site: Site, name: str) -> None:
    """Runs on every server, also on the lost ones, whose nodes stay down."""
    facts = json.loads((site.work / name / "facts").read_text())
    tape = (site.work / name / "tape").read_text().splitlines(keepends=True)
    facts["calls"] = [json.loads(line) for line in tape if line.endswith("\n")]
    site.upload(f"{name}-{site.node}.survived", json.dumps(facts).encode())


def read_back(site: Site, name: str, *lost: str) -> None:
    """The servers that are up share the reading of every server's probes."""
    gone = {node for it in lost for node in nodes_of(site, it)}
    readers = [node for node in range(1, len(site.servers) + 1) if node not in gone]
    writers = range(1 + readers.index(site.servers.index(site.host) + 1), len(site.servers) + 1, len(readers))
    calls = [call for node in writers for call in json.loads(site.download(f"{name}-{node}.survived"))["calls"]]
    site.upload(f"{name}-{site.node}.read", json.dumps(outage.check(calls)).encode())


def summaries(load: Json) -> Iterator[Json]:
    yield load
    yield from load["beside"].values()


def print_seconds(survivors: list[Json]) -> None:
    """A load counts a wait from its arrival, and a probe from the beginning of its call."""
    p99s: dict[int, dict[int, float]] = defaultdict(lambda: defaultdict(float))
    fsyncs: dict[int, int] = defaultdict(int)
    probes: dict[int, list[float]] = defaultdict(list)
    for it in survivors:
        for load in filter(None, it["loads"]):
            for at, second in enumerate(load["per_second"], round(load["started_s"] - it["zero"])):
                p99s[at][it["node"]] = max(p99s[at][it["node"]], second["p99_us"] / 1e3)
                fsyncs[at] += second["ops"]
        for _, _, began, ended, _ in it["calls"]:
            probes[int(began - it["zero"])].append(1e3 * (ended - began))
    print("second, a survivor's fsyncs, p99 of the median server, of the worst, probes' p99, their longest, volumes without a third seat")
    for at in sorted(p99s.keys() & probes.keys()):
        waits, servers = sorted(probes[at]), p99s[at].values()
        unseated = sum(next((count for when, count, _ in it["seating"] if when >= at), 0) for it in survivors)
        cells = fsyncs[at] / len(survivors), statistics.median(servers), max(servers), waits[len(waits) * 99 // 100], waits[-1], unseated
        print(at, *(f"{it:.0f}" for it in cells), sep=",")


def survival_table(site: Site, name: str) -> None:
    """Fails if anything was lost, or if a survivor's call failed or took 5 s."""
    reports = [json.loads(path.read_text()) for path in site.work.glob(f"{name}-*.survived")]
    reads = [json.loads(path.read_text()) for path in site.work.glob(f"{name}-*.read")]
    survivors = [it for it in reports if not it["is_doomed"]]
    loads, calls = [load for it in survivors for load in it["loads"]], [call for it in survivors for call in it["calls"]]
    done = list(filter(None, loads))
    print_seconds(survivors)
    longest = max(it["service"]["max_us"] / 1e6 for load in done for it in summaries(load))
    figures = {
        "servers that have not reported": len(site.servers) - len(reports) + sum(not it["loads"] for it in survivors),
        "probes that were not read back": sum(len(it["calls"]) for it in reports) - sum(it["fsyncs"] for it in reads),
        "loads that did not start or end": len(loads) - len(done),
        "failed operations": sum(it["errors"] for it in done),
        "mailboxes that were unreadable or wrong": sum(it["checked"]["wrong_files"] for it in done),
        "failed probes": sum(not call[4] for call in calls),
        "probes that took 5 s": sum(call[3] - call[2] >= LIMIT_SECONDS for call in calls),
        "synced probes that are lost": sum(it["lost"] for it in reads),
    }
    print(f"{sum(it['ops'] for it in done)} fsyncs, and {sum(it['missed'] for it in done)} arrivals never begun;", end=" ")
    print(f"{sum(it['fsyncs'] - it['failed'] for it in reads)} synced probes of all servers")
    print(f"the longest operation took {longest:.2f} s, and {max(it['max_us'] for it in done) / 1e6:.2f} s from a write's arrival")
    rates = [(b[2] - a[2]) / (b[0] - a[0]) / 1e6 for it in survivors for a, b in pairwise(it["seating"]) if b[1] and b[2] > a[2]]
    print(f"a primary sent its thin copies {outage.spread(rates or [0])} MB/s")
    print(f"the longest probe took {max(call[3] - call[2] for call in calls):.2f} s")
    print(*(f"{what}: {count}" for what, count in figures.items()), sep="\n")
    print(*[f"node {it['node']}: {it['log'][:200]}" for it in survivors if it.get("log")][:9], sep="\n")
    sys.exit(any(figures.values()) or longest >= LIMIT_SECONDS)


VERBS = [survive, probe, start_together, await_seats, hand_in, read_back, survival_table]
