"""Starts a server and its load, and collects its records afterwards."""

import bisect
import contextlib
import hashlib
import io
import json
import os
import re
import shutil
import socket
import subprocess
import tarfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import mail
from common import CLOCK_PORT, MOUNT, NOBODY, records, run, wait_for

RUNTIME_DIR = "/dev/shm/emberfs-audit"
BACKUP_INTERVAL_SECONDS = 20
# A machine that has not run the clock comparison for this long was stopped, or overloaded.
SILENT_SECONDS = 0.7
# One run is sure to repair only 1,024 blocks of a copy, and `rot` damages up to 12,000.
FSCK_RUNS_MAX = 15


def volumes(site):
    return [MOUNT / f"v{number}" for number in range(site.settings()["volumes"])]


def configure(site, tables=""):
    """Erases this server's data, and makes it a node of the cluster that was last prepared."""
    site.erase()
    shutil.rmtree(site.data / "emberfs", ignore_errors=True)
    shutil.rmtree(site.journals / "emberfs", ignore_errors=True)
    tarfile.open(fileobj=io.BytesIO(site.download(f"{site.node}.tar"))).extractall(site.work)
    config = site.work / "etc/config.toml"
    paths = f'pid_file = "{site.work}/pid"\nruntime_dir = "{RUNTIME_DIR}"'
    config.write_text(f"{paths}\n{config.read_text()}\n{tables}")


def install(site):
    """Starts this server with an empty disk. The first server creates the volumes."""
    configure(
        site,
        f'[backup]\nrepo = "{json.loads(site.download("run.json"))["repo"]}"\n'
        f'key_file = "backup.key"\ninterval_s = {BACKUP_INTERVAL_SECONDS}\n'
        "keep = { last = 3, daily = 0, monthly = 0 }\n",
    )
    mail.configure(site)
    start(site)
    wait_for("a healthy cluster", is_healthy, step=0.5)
    if site.node == 1:
        shared = [MOUNT / "caches", MOUNT / "mail0", MOUNT / "mail1", MOUNT / "mail2"]
        run("emberfs", "volume", "create", "--spread", *volumes(site), *shared)
        for volume in shared[1:]:
            os.chown(volume, NOBODY, NOBODY)
            run("emberfs", "volume", "set", volume, "--quota-bytes", "100G")


def carry_on(site):
    """Makes this server ready for the next run, with the data of the earlier ones."""
    (site.work / "run.json").write_bytes(site.download("run.json"))
    site.clear_records()
    if site.node == 1 and (missing := [volume for volume in volumes(site) if not volume.exists()]):
        run("emberfs", "volume", "create", "--spread", *missing)


def is_healthy():
    return run("emberfs", "status", MOUNT, check=False).returncode == 0


def is_answering():
    return run("emberfs", "status", MOUNT, check=False).returncode != 3


def start_node(site):
    run("umount", "-f", "-l", MOUNT, check=False)
    shutil.rmtree(RUNTIME_DIR, ignore_errors=True)
    site.spawn("node", "emberfs", "node", "--config", site.work / "etc/config.toml")
    wait_for("the mount", lambda: f" {MOUNT} " in Path("/proc/mounts").read_text())


def start(site):
    """Starts everything, as a machine does when it boots. The load does not wait for the daemon."""
    site.clock()
    site.spawn("clock", *site.command("compare-clocks"))
    start_node(site)
    mail.start(site)
    if "start" in site.settings():
        start_load(site)


def begin(site):
    """Starts the load, at the time that the observer has announced."""
    (site.work / "run.json").write_bytes(site.download("run.json"))
    start_load(site)


def start_load(site):
    site.spawn("record", *site.command("record"))
    site.spawn("caches", *site.command("overwrite"))
    site.spawn("caches", *site.command("follow", "mount"))
    site.spawn("caches", "emberfs", "exec", *site.command("follow", "library"))


def record(site):
    settings = site.settings()
    command = ["emberfs", "check", "record", *settings["options"].split()]
    command += [f"--dir={volume}/check{settings['run']}" for volume in volumes(site)]
    command += [f"--{name}={settings[name]}" for name in ("start", "seconds")]
    code = subprocess.call([*command, f"--node={site.node}", f"--out={site.out}"])
    site.note("recorded", code)


def compare_clocks(site):
    """Compares this machine's clock with the observer's, twenty times a second."""
    now, udp = site.clock(), socket.socket(type=socket.SOCK_DGRAM)
    udp.settimeout(0.05)
    while True:
        sent, offset = now(), None
        try:
            udp.sendto(str(sent).encode(), (site.observer, CLOCK_PORT))
            while offset is None:
                echoed, theirs = map(float, udp.recv(64).split())
                trip = now() - sent
                offset = theirs - sent - trip / 2 if echoed == sent else None
            site.note("clock", sent, offset, trip)
        except OSError:
            site.note("clock", sent, None, None)
        time.sleep(0.05)


class Correction:
    """Converts this machine's times to the observer's, by the fastest comparison in each 2 s."""

    def __init__(self, samples):
        best = {}
        for at, offset, trip in samples:
            if offset is not None and trip < 0.02:
                best[at // 2] = min(best.get(at // 2, (1,)), (trip, at, offset))
        self.trips, self.times, self.offsets = zip(*(best[key] for key in sorted(best)))

    def __call__(self, at):
        after = min(max(bisect.bisect(self.times, at), 1), len(self.times) - 1)
        (t0, t1), (o0, o1) = self.times[after - 1 : after + 1], self.offsets[after - 1 : after + 1]
        return at + o0 + (o1 - o0) * min(max((at - t0) / (t1 - t0), 0), 1)


def collect(site):
    """Waits for the recorder, compares the copies, and sends every record to the observer."""
    wait_for("the recorder", (site.out / "recorded").exists, seconds=400)
    if site.node == 1:
        everything = sorted(MOUNT.iterdir()) + [MOUNT]
        results = ThreadPoolExecutor(4).map(lambda volume: check_copies(site, volume), everything)
        for volume, result in zip(everything, results):
            site.note("checks", f"fsck {volume}", *result)
        site.note("checks", "restore", *check_restore(site))
    else:
        site.note("checks", "earlier runs", *check_earlier_runs(site))
    site.note("status", run("emberfs", "status", MOUNT, check=False).stdout)
    samples = list(records(site.out / "clock"))
    correct = Correction(samples)
    ticks = [sample[0] for sample in samples]
    faults = list(records(site.out / "faults"))
    faults += [("silent", a, b) for a, b in zip(ticks, ticks[1:]) if b - a > SILENT_SECONDS]
    copy = site.work / "corrected"
    shutil.rmtree(copy, ignore_errors=True)
    shutil.copytree(site.out, copy)
    for kind, begun, ended in faults:
        with open(copy / "spans", "a") as spans:
            print(json.dumps([kind, correct(begun), correct(ended)]), file=spans)
    (copy / "clock-error").write_text(str(max(correct.trips) / 2))
    nanos = re.compile(r"\b\d{19}\b")
    for path in [*copy.glob("*.tape"), *copy.glob("versions-*")]:
        fix = lambda found: str(int(correct(int(found[0]) / 1e9) * 1e9))
        path.write_text(nanos.sub(fix, path.read_text()))
    run("tar", "-cf", site.work / "records.tar", "-C", copy, ".")
    site.upload(f"records-{site.node}.tar", (site.work / "records.tar").read_bytes())


def check_copies(site, volume):
    """Runs fsck. If it finds damage that it says is being repaired, it is run again, as it asks."""
    for _ in range(FSCK_RUNS_MAX):
        done = run("emberfs", "fsck", "--rate-mb", 1000, volume, check=False)
        if "being repaired" not in done.stdout:
            break
        site.note("repairs", volume.name, re.findall(r"damaged blocks: (\d+)", done.stdout))
        time.sleep(1)
    return done.returncode, done.stdout[-1500:]


def check_earlier_runs(site):
    """Checks that the recorder's files and the messages are as the earlier runs left them.

    Every server but the first has a share of the volumes.
    """

    def checksum(path):
        # Dovecot may be renaming a message of this run, whose sum is then first taken after the next.
        with contextlib.suppress(FileNotFoundError):
            return hashlib.sha256(path.read_bytes()).hexdigest()

    def name(path):
        """A message keeps this name when Dovecot moves it or changes its flags."""
        return str(path).replace("/new/", "/cur/").partition(":")[0]

    paths = []
    for volume in MOUNT.iterdir():
        if sum(volume.name.encode()) % (len(site.servers) - 1) == site.node - 2:
            for dir, _, files in os.walk(volume):
                if "/check" in dir or dir.endswith(("/new", "/cur")):
                    paths += [Path(dir, file) for file in files]
    sums = zip(paths, ThreadPoolExecutor(16).map(checksum, paths))
    sums = {name(path): found for path, found in sums if found}
    kept = site.work / "sums.json"
    earlier = json.loads(kept.read_text()) if kept.exists() else {}
    kept.write_text(json.dumps(sums))
    changed = [path for path in earlier if sums.get(path) != earlier[path]]
    return len(changed), f"{len(changed)} of {len(earlier)} files of earlier runs changed {changed[:5]}"


def check_restore(site):
    """Checks the backups that were taken under faults, and compares the next with the live files."""
    volume, restored = volumes(site)[0], site.work / "restored"
    config = ["--config", site.work / "etc/config.toml"]
    shutil.rmtree(restored, ignore_errors=True)
    for command in (
        ["emberfs", "backup", "run", volume, *config],
        ["emberfs", "backup", "verify", f"/{volume.name}", *config],
        ["emberfs", "backup", "restore", f"/{volume.name}", "--into", restored, *config],
        # Only so that the comparison does not wait for the network.
        ["emberfs", "volume", "move", volume, "--to", site.node],
        ["diff", "-rq", volume, restored],
    ):
        done = run(*command, check=False)
        if done.returncode:
            return done.returncode, f"{command[:3]}: {done.stdout[-1500:]}"
    return 0, ""


VERBS = [install, carry_on, start, begin, record, compare_clocks, collect]
