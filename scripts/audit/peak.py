"""Every server has a server's whole load at once, and records where the time goes. See README.md."""

# mypy: allow-untyped-calls

import contextlib
import json
import os
import statistics
import subprocess
import time
import urllib.error
from collections.abc import Iterator
from typing import Any

import observer
import outage
import usage
from common import MOUNT, Site, run, wait_for
from rack import VOLUMES_PER_NODE

FLOOR_PORT = 7610
WRITES_PER_SECOND = 3100
# Each makes one call at a time, so fewer would limit the rate where a round trip takes 10 ms.
PROCESSES = 256
CREATE_APART_SECONDS = 0.2
WARMUP_SECONDS = 2
# From the last server's being ready until the start. They probe their idle disks and links meanwhile.
LEAD_SECONDS = 5
READY_SECONDS = 120

Json = dict[str, Any]


def prepare_peak(site: Site, *enroll_options: str) -> None:
    """Enrolls the nodes with the default sizes of journal and cache."""
    os.chdir(site.work)
    (site.work / "run.json").write_text("{}")
    observer.enroll(site, " ".join(enroll_options))


def create_own_volumes(site: Site) -> None:
    """Runs on every server, a few at a time. One server would take minutes to create a large fleet's."""
    time.sleep(site.servers.index(site.host) * CREATE_APART_SECONDS)
    paths = [MOUNT / f"{site.node}-{number}" for number in range(VOLUMES_PER_NODE)]
    run("emberfs", "volume", "create", "--resume", f"--primary={site.node}", *paths)


def neighbour(site: Site, step: int) -> str:
    """Servers are listed across the sites in turn, so the next two are in the other sites."""
    return str(site.servers[(site.servers.index(site.host) + step) % len(site.servers)])


@contextlib.contextmanager
def load_command(site: Site, load: str, percent: int) -> Iterator[list[str]]:
    server = ["emberfs", "bench", "server", "--keep", "--mailboxes=2048", f"--percent={percent}", f"--processes={PROCESSES}"]
    with contextlib.ExitStack() as stack:
        if load == "emberfs":
            led = [it["path"][1:] for it in outage.status(MOUNT)["placements"] if it["primary"] == site.node]
            yield ["emberfs", "exec", "--", *server, *(f"--dir={MOUNT / it}" for it in led if it)]
        elif load == "local":
            (site.data / "local").mkdir(exist_ok=True)
            yield [*server, f"--dir={site.data}/local"]
        elif load == "floor":
            floor = ["emberfs", "bench", "floor", f"--dir={site.journals}"]
            for step in (1, 2):
                stack.enter_context(subprocess.Popen(["timeout", str(2 * READY_SECONDS), *floor, f"--listen=0.0.0.0:{FLOOR_PORT + step}"]))
            # Each server begins within a few seconds of its neighbours.
            time.sleep(LEAD_SECONDS)
            replicas = ",".join(f"{neighbour(site, step)}:{FLOOR_PORT + step}" for step in (1, 2))
            yield [*floor, f"--replicas={replicas}", f"--processes={PROCESSES}", f"--rate={WRITES_PER_SECOND * percent // 100}"]
        else:
            raise SystemExit(f"the load is emberfs, local or floor, and not {load}")


def announced_start(site: Site, name: str) -> float:
    deadline = time.monotonic() + READY_SECONDS + LEAD_SECONDS
    while time.monotonic() < deadline:
        with contextlib.suppress(urllib.error.URLError, TimeoutError):
            return float(site.download(f"{name}.start"))
        time.sleep(0.5)
    raise SystemExit("the observer has announced no start")


def peak(site: Site, name: str, load: str, percent: str, seconds: str) -> None:
    """Runs on every server, while the observer runs `peak-table`."""
    os.sync()
    with load_command(site, load, int(percent)) as command, usage.Probes(site.journals, neighbour(site, 1)) as probes:
        command += [f"--seconds={seconds}", f"--warmup={WARMUP_SECONDS}", "--cue", "--json"]
        with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as bench:
            assert bench.stdin and bench.stdout
            is_ready = bench.stdout.readline() == "ready\n"
            site.upload(f"{name}-{site.node}.ready", b"")
            start = announced_start(site, name)
            at_rest = probes.measure(start - time.time())
            if is_ready:
                print(file=bench.stdin, flush=True)
            time.sleep(WARMUP_SECONDS)
            before = usage.read_counters()
            loaded = probes.measure(int(seconds))
            used = usage.between(before, usage.read_counters())
            mail = json.loads(bench.stdout.read() or "{}")
    report = {"host": site.host, "is_right": bench.returncode == 0, "mail": mail, "figures": used}
    report["figures"] |= {f"{it} at rest": value for it, value in at_rest.items()} | loaded
    site.upload(f"{name}-{site.node}.peak", json.dumps(report).encode())


def figures(report: Json) -> dict[str, float]:
    mail = report["mail"]
    found = {f"write + fsync: {it[:-3].replace('_', ' ')}, ms": mail[it] / 1e3 for it in ("p50_us", "p99_us", "worst_second_p99_us")}
    for group in ("typical", "slowest"):
        found |= {f"{group}: {it[:-3]}, ms": value / 1e3 for it, value in (mail[group] or {}).items()}
    for name in ("poll", "deliver") if "beside" in mail else ():
        found[f"a {name}, once begun: p50, ms"] = mail["beside"][name]["service"]["p50_us"] / 1e3
    found |= {"writes a second": mail["ops_per_s"], "writes never begun": mail["missed"]}
    return found | {"cores: callers": mail["callers_cores"]} | dict(report["figures"])


def peak_table(site: Site, name: str, seconds: str) -> None:
    """Starts the servers together, and prints their figures: the median, the 90th percentile and the last."""

    def await_all(suffix: str, patience: float) -> None:
        with contextlib.suppress(SystemExit):
            wait_for("the servers", lambda: len(list(site.work.glob(f"{name}-*.{suffix}"))) == len(site.servers), patience)

    await_all("ready", READY_SECONDS)
    site.upload(f"{name}.start", str(time.time() + LEAD_SECONDS).encode())
    await_all("peak", int(seconds) + READY_SECONDS / 2)
    reports = [json.loads(path.read_text()) for path in site.work.glob(f"{name}-*.peak")]
    wrong = [it["host"] for it in reports if not it["is_right"]]
    print(f"{len(reports)} of {len(site.servers)} servers have reported, and {len(wrong)} had an error or a wrong answer", *wrong[:9])
    reports = sorted((it for it in reports if it["mail"]), key=lambda it: it["mail"]["p99_us"])
    servers = [figures(it) for it in reports]
    slowest = servers[len(servers) * 9 // 10 :]
    print("| | median server | 90% | highest | median of the tenth with the worst p99 |\n| --- | --- | --- | --- | --- |")
    for figure in dict.fromkeys(it for server in servers for it in server):
        values = sorted(it.get(figure, 0) for it in servers)
        cells = statistics.median(values), values[len(values) * 9 // 10], values[-1], statistics.median(it.get(figure, 0) for it in slowest)
        print(f"| {figure} |", *(f"{it:.{0 if it >= 100 else 2}f} |" for it in cells))
    by_second = zip(*(it["mail"]["per_second"] for it in reports), strict=True)
    print("the median server's p99 in each second, ms:", *(f"{statistics.median(it['p99_us'] for it in second) / 1e3:.1f}" for second in by_second))
    raise SystemExit(len(reports) < len(site.servers) or bool(wrong))


VERBS = [prepare_peak, create_own_volumes, peak, peak_table]
