"""Every server takes mail while a whole rack is destroyed. See README.md."""

import json
import os
import statistics
import threading
import time
from pathlib import Path

import observer
import server
from common import MOUNT, run, wait_for

VOLUMES_PER_NODE, DELIVERIES_PER_SECOND, REPAIR_AFTER_SECONDS = 32, 200, 10
# Each volume holds this much data from the start, so that a rebuild has something to copy.
BALLAST_BYTES = 4 << 20
PHASE_SECONDS = {"before": 40, "during": 90, "after": 30}
PROBE_REST_SECONDS = 0.2


def volumes(site, node):
    """The volumes that a node led when the test began."""
    return [MOUNT / name for name in site.download(f"volumes-{node}").decode().split()]


def prepare_fleet(site):
    os.chdir(site.work)
    Path("run.json").write_text("{}")
    observer.enroll(site, f"--journal-mb 64 --cache-mb 128 --repair-after {REPAIR_AFTER_SECONDS}")


def join_fleet(site):
    server.configure(site)
    server.start_node(site)
    wait_for("the daemon", server.is_answering)


def create_volumes(site):
    """Runs on one server. When 120 of them created volumes at once, they overloaded etcd."""
    nodes, numbers = range(1, len(site.servers) + 1), range(VOLUMES_PER_NODE)
    paths = [MOUNT / f"{node}-{number}" for node in nodes for number in numbers]
    run("emberfs", "volume", "create", "--spread", "--resume", *paths)


def fill_volumes(site):
    placements = json.loads(run("emberfs", "status", MOUNT, "--json", check=False).stdout)["placements"]
    names = [it["path"][1:] for it in placements if it["primary"] == site.node]
    site.upload(f"volumes-{site.node}", " ".join(names).encode())
    for volume in volumes(site, site.node):
        (volume / "ballast").write_bytes(os.urandom(BALLAST_BYTES))


def counters(site):
    """Returns this node's processor seconds, the machine's stolen seconds and its TCP segments."""
    stat = Path(f"/proc/{int((site.work / 'pid').read_text())}/stat").read_text().split()
    stolen = Path("/proc/stat").read_text().split()[8]
    tcp = [line.split() for line in Path("/proc/net/snmp").read_text().splitlines() if "Tcp:" in line]
    segments = int(dict(zip(*tcp))["OutSegs"])
    return (int(stat[13]) + int(stat[14])) / 100, int(stolen) / 100, segments


def probe(site, volume, stop, results):
    """Appends to a file of the doomed rack and fsyncs it, and at the end looks for every line."""
    path, confirmed, longest, errors = volume / "probe", [], 0, 0
    while not stop.wait(PROBE_REST_SECONDS):
        begun = time.monotonic()
        try:
            with open(path, "ab", buffering=0) as file:
                file.write(f"{begun}\n".encode())
                os.fsync(file.fileno())
            confirmed.append(str(begun))
        except OSError:
            errors += 1
        longest = max(longest, time.monotonic() - begun)
    missing = set(confirmed) - set(path.read_text().split())
    results.append({"calls": len(confirmed), "wait": longest, "errors": errors, "lost": len(missing)})


def watch_copies(doomed, stop, timeline):
    """Records how many volumes still count on a doomed node, whenever that changes."""
    while not stop.wait(1):
        listed = run("emberfs", "node", "list", MOUNT, "--json", check=False)
        if listed.returncode == 0:
            nodes = [node for node in json.loads(listed.stdout) if node["node"] in doomed]
            state = [sum(node[field] for node in nodes) for field in ("up", "leads", "holds")]
            if not timeline or timeline[-1][1:] != state:
                timeline.append([time.time(), *state])


def take_mail(site, phase, rack):
    """Delivers to this node's volumes for one phase. The other racks also write to `rack`'s volumes."""
    doomed = [node for node, host in enumerate(site.servers, 1) if site.racks[host] == rack]
    others = [node for node in range(1, len(site.servers) + 1) if node not in doomed]
    stop, probes, timeline, threads = threading.Event(), [], [], []
    if phase == "during" and site.node in others:
        targets = [volume for node in doomed for volume in volumes(site, node)]
        for volume in targets[others.index(site.node) :: len(others)]:
            threads.append(threading.Thread(target=probe, args=[site, volume, stop, probes]))
        if site.node == others[0]:
            threads.append(threading.Thread(target=watch_copies, args=[doomed, stop, timeline]))
    for thread in threads:
        thread.start()
    before = counters(site)
    done = run(
        *f"emberfs exec -- emberfs bench mail --mailboxes 320 --rate {DELIVERIES_PER_SECOND}".split(),
        *f"--spin 0 --warmup 2 --seconds {PHASE_SECONDS[phase]} --json".split(),
        *[f"--dir={volume}/mail" for volume in volumes(site, site.node)],
        check=False,
    )
    used = [after - first for after, first in zip(counters(site), before)]
    stop.set()
    for thread in threads:
        thread.join()
    status = json.loads(run("emberfs", "status", MOUNT, "--json", check=False).stdout)
    memory = Path(f"/proc/{status['pid']}/status").read_text().partition("RssAnon:")[2].split()[0]
    mail = json.loads(done.stdout.splitlines()[-1])
    deliveries = mail["checked"]["messages"]
    figures = {
        "deliveries a second": mail["ops_per_s"],
        "p50, ms": mail["p50_us"] / 1e3,
        "p99, ms": mail["p99_us"] / 1e3,
        "longest delivery, ms": mail["max_us"] / 1e3,
        "failed deliveries": mail["errors"],
        "wrong mailboxes": mail["checked"]["wrong_files"],
        "daemon's processor ms a delivery": used[0] * 1e3 / deliveries,
        "stolen seconds": used[1],
        "TCP segments a delivery": used[2] / deliveries,
        "connected peers": sum(peer["connected"] for peer in status["peers"]),
        "copies": len(status["engine"]["replication"]["volumes"]),
        "heap, MiB": int(memory) / 1024,
        "unhealthy": status["health"] != "healthy",
    }
    report = {"figures": figures, "probes": probes, "timeline": timeline, "mail": mail}
    site.upload(f"{phase}-{site.node}.json", json.dumps(report).encode())


def report_fleet(site):
    """Prints the median and the extremes of each figure over the nodes."""
    for phase in PHASE_SECONDS:
        reports = [json.loads(path.read_text()) for path in site.work.glob(f"{phase}-*.json")]
        print(f"{phase}: {len(reports)} nodes")
        for name in reports[0]["figures"] if reports else []:
            values = [report["figures"][name] for report in reports]
            print(f"  {name}: {statistics.median(values):.2f} ({min(values):.2f} to {max(values):.2f})")
        if probes := [probe for report in reports for probe in report["probes"]]:
            totals = {name: sum(probe[name] for probe in probes) for name in ("calls", "errors", "lost")}
            waits = sorted(probe["wait"] for probe in probes)
            print(f"  {len(probes)} volumes of the rack: {totals}")
            print(f"  their longest waits: {statistics.median(waits):.2f} s, at most {waits[-1]:.2f} s")
        for timeline in (report["timeline"] for report in reports if report["timeline"]):
            print("  the time, and the rack's nodes that are up, volumes led, and copies held:")
            print(*(f"    {at:.1f} {state}" for at, *state in timeline), sep="\n")


VERBS = [prepare_fleet, join_fleet, create_volumes, fill_volumes, take_mail, report_fleet]
