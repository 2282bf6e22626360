"""One of three sites is lost under load and returns, and then one server is rebuilt. See README.md."""

# mypy: allow-untyped-calls

import json
import os
import subprocess
import sys
import time
from pathlib import Path

import observer
import outage
import server
from common import MOUNT, Site, run, wait_for

REPAIR_AFTER_SECONDS = 20
FLOOR_PORT = 7600
JOB_ROUNDS, JOB_SECONDS = 3, 8


def nodes_of(site: Site, doomed: str) -> list[int]:
    """The nodes of a site, or the one on a host. A dash names none."""
    nodes = [node for node, host in enumerate(site.servers, 1) if doomed in (host, site.racks[host].partition("@")[2])]
    if not nodes and doomed != "-":
        sys.exit(f"{doomed} is neither a site nor a server")
    return nodes


def prepare_sites(site: Site, *enroll_options: str) -> None:
    os.chdir(site.work)
    Path("run.json").write_text("{}")
    observer.enroll(site, f"--journal-mb 256 --cache-mb 256 --repair-after {REPAIR_AFTER_SECONDS} {' '.join(enroll_options)}")


def add_ballast(site: Site, megabytes: str) -> None:
    """Fills each volume that this node leads, so that a rebuild has something to copy."""
    for placement in outage.status(MOUNT)["placements"]:
        if placement["primary"] == site.node:
            with (MOUNT / placement["path"][1:] / "ballast").open("wb", buffering=0) as file:
                for _ in range(int(megabytes)):
                    file.write(os.urandom(1 << 20))
                os.fsync(file.fileno())


def load(site: Site, name: str, doomed: str, seconds: str, rate: str) -> None:
    outage.load(MOUNT, site.work / name, nodes_of(site, doomed), int(seconds), int(rate), processes=40)


def report(site: Site, name: str) -> None:
    found = outage.report(site.work / name)
    site.upload(f"{name}-{site.node}.report", json.dumps(found).encode())
    sys.exit(not outage.merge([found]))


def merge(site: Site, name: str) -> None:
    reports = [json.loads(path.read_text()) for path in site.work.glob(f"{name}-*.report")]
    print(f"{len(reports)} of {len(site.servers)} servers have reported")
    sys.exit(not (reports and outage.merge(reports)))


def come_back(site: Site) -> None:
    """Starts whatever this host runs, after a loss of power."""
    if site.host in site.etcd:
        observer.etcd(site)
    else:
        server.start_node(site)
        wait_for("the daemon", server.is_answering, step=0.5)


def follow_nodes(site: Site, doomed: str, seconds: str) -> None:
    """Prints each change, until the `doomed` hold no copy. Without any, it ends once all lead even shares."""
    gone, began, last = nodes_of(site, doomed), time.monotonic(), ""
    while time.monotonic() - began < int(seconds):
        listed = run("emberfs", "node", "list", MOUNT, "--json", check=False)
        if listed.returncode == 0:
            nodes = json.loads(listed.stdout)
            leads = [it["leads"] for it in nodes if it["node"] not in gone]
            left = sum(it["holds"] for it in nodes if it["node"] in gone)
            state = f"{sum(it['up'] for it in nodes)} nodes are up, and lead {min(leads)} to {max(leads)}; {left} copies to rebuild"
            if state != last:
                print(f"{time.monotonic() - began:.0f} s: {(last := state)}", flush=True)
            if left == 0 if gone else max(leads) - min(leads) <= 2:
                return
        time.sleep(2)
    sys.exit(f"it has not ended in {seconds} s")


def time_main_job(site: Site, rate: str) -> None:
    """Times write and fsync on the first server, in turn with the floor. The next two hold the other copies of both."""
    floor = ["emberfs", "bench", "floor", f"--dir={site.data}"]
    if site.node in (2, 3):
        for _ in range(JOB_ROUNDS):
            run(*floor, f"--listen=0.0.0.0:{FLOOR_PORT}", timeout=120)
    elif site.node == 1:
        volume = MOUNT / f"job-{int(time.time())}"
        run("emberfs", "volume", "create", volume, "--replicas", "2,3")
        commands = {
            "emberfs": f"emberfs exec -- emberfs bench mail --style write --mailboxes 1000 --spin 0 --dir {volume}/mail".split(),
            "floor": [*floor, "--replicas", ",".join(f"{host}:{FLOOR_PORT}" for host in site.servers[1:3])],
        }
        for _ in range(JOB_ROUNDS):
            for name, command in commands.items():
                output = subprocess.check_output([*command, f"--rate={rate}", f"--seconds={JOB_SECONDS}", "--json"])
                result = json.loads(output.splitlines()[-1])
                print(name, {key: result[key] for key in ("ops_per_s", "p50_us", "p99_us", "errors")}, flush=True)
        print(run("emberfs", "locate", volume).stdout)


VERBS = [prepare_sites, add_ballast, load, report, merge, come_back, follow_nodes, time_main_job]
