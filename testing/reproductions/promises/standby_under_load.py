#!/usr/bin/env python3
"""Runs a server's load on 32 volumes, which are backed up to SeaweedFS and followed by a standby, and then loses the region.

The variant is `INTERVAL,PERCENT`: the seconds between backups, by default 300, and the share of a server's load, by default 100.
It takes about five intervals. Mail's p99 is also timed in turn beside constant backups, and with the store frozen.
On 16 cores or more, the store and the standby have half of them to themselves.

Right: each volume is backed up in every interval, give or take a tenth, the standby lags by at most two intervals, the p99 stays within
1.3 times, and Dovecot serves the old mail and takes new mail within a minute of `promote`.
"""

import imaplib
import itertools
import json
import os
import re
import shutil
import signal
import smtplib
import statistics
import subprocess
import time
from datetime import datetime
from pathlib import Path
from typing import Any

import rig
from rig import WORK, must, run, until

rig.LIMIT_S = 3600
REPO = f"--repo s3://backups --key-file {WORK}/key"
VOLUMES = [f"v{number}" for number in range(32)]
PROBE_S = 15


class Region(rig.Dev):
    def __init__(self, name: str) -> None:
        self.dir, self.name = f"{WORK}/{name}", name
        self.start()

    def start(self) -> None:
        log = Path(f"{self.name}.log")
        log.write_text("")
        self.process = rig.spawn(f"emberfs dev --dir {self.dir} --journal-mb 256 --cache-mb 128", self.name)
        until("the cluster", lambda: re.search("(?m)^ready", log.read_text()))
        until("a healthy cluster", lambda: self.is_healthy(1, "--cluster"), 90)

    def stop(self) -> None:
        self.process.terminate()
        self.process.wait(60)

    def mount(self, node: int) -> str:
        return f"{self.dir}/mnt/{node}"

    def config(self, node: int) -> Path:
        return Path(f"{self.dir}/node/{node}/config.toml")


def start_s3() -> subprocess.Popen[bytes]:
    keys = [{"accessKey": "test", "secretKey": "test"}]
    Path("s3.json").write_text(json.dumps({"identities": [{"name": "test", "credentials": keys, "actions": ["Admin"]}]}))
    os.environ.update(AWS_ACCESS_KEY_ID="test", AWS_SECRET_ACCESS_KEY="test", AWS_REGION="us-east-1")
    os.environ.update(AWS_ENDPOINT_URL="http://127.0.0.1:8333")
    os.mkdir("s3")
    server = rig.spawn(
        f"{rig.PROJECT}/.tools/bin/weed server -dir=s3 -ip=127.0.0.1 -master.telemetry=false -master.volumeSizeLimitMB=4096 "
        "-volume.max=32 -s3 -s3.config=s3.json -s3.port.iceberg=0 -s3.localSocket=s3.sock -filer.localSocket=filer.sock",
        "s3",
    )
    signed = "--aws-sigv4 aws:amz:us-east-1:s3 -u test:test -H 'x-amz-content-sha256: UNSIGNED-PAYLOAD'"
    until("the bucket", lambda: not run(f"curl -sf -X PUT {signed} $AWS_ENDPOINT_URL/backups")[0], 90)
    return server


def serve_mail(region: Region, message: str) -> int:
    """Starts Dovecot, delivers to a user in each volume, and returns the fewest messages that one then has."""
    home = Path(f"{WORK}/dovecot-{region.name}")
    shutil.copytree(rig.PROJECT / "examples/dovecot", home)
    site = (rig.PROJECT / "testing/mail/site.conf.in").read_text()
    names = dict(format="maildir", overrides="", dir=home, log=f"{home}.log", address="127.0.0.1", homes=region.mount(1))
    site = site.format(**names, uid=65534, gid=65534, password="test", imap=143, lmtp=24)
    (home / "site.conf").write_text(site.replace("/%u", "/%u/home"))
    dovecot = rig.spawn(f"emberfs exec /usr/sbin/dovecot -F -c {home}/dovecot.conf", "dovecot")
    until("Dovecot", lambda: not run("exec 3<>/dev/tcp/127.0.0.1/24")[0])
    counts = []
    for user in VOLUMES:
        with smtplib.LMTP("127.0.0.1", 24, "test") as lmtp:
            lmtp.sendmail("a@example.org", f"{user}@example.org", f"Subject: {message}\r\n\r\n")
        with imaplib.IMAP4("127.0.0.1") as imap:
            imap.login(user, "test")
            imap.select()
            counts.append(str(imap.fetch("1:*", "(BODY[])")).count("Subject: "))
    dovecot.terminate()
    dovecot.wait(30)
    return min(counts)


def load(region: Region, seconds: int, percent: int, *options: str) -> subprocess.Popen[str]:
    dirs = [f"--dir={region.mount(1)}/{it}" for it in VOLUMES]
    bench = ["emberfs", "bench", "server", *dirs, "--json", f"--seconds={seconds}", f"--percent={percent}"]
    return subprocess.Popen(["emberfs", "exec", "--", *bench, *options], stdout=subprocess.PIPE, text=True)


def report(bench: subprocess.Popen[str]) -> Any:
    text = bench.communicate()[0]
    rig.need(bench.returncode == 0, "the load failed")
    return json.loads(text)


def lags(standby: Region) -> list[float]:
    rows = json.loads(must(f"emberfs standby status --json {standby.mount(1)}"))["volumes"]
    known = [it["lag_seconds"] for it in rows if it.get("lag_seconds") is not None]
    return known + [float("inf")] * (len(VOLUMES) + 1 - len(known))


def longest_gap(since: float) -> float:
    times: dict[str, list[float]] = {}
    for backup in json.loads(must(f"emberfs backup list --json {REPO}", limit=120)):
        times.setdefault(backup["path"], []).append(datetime.fromisoformat(backup["time"]).timestamp())
    pairs = (pair for dates in times.values() for pair in itertools.pairwise(sorted(dates)))
    return max(later - earlier for earlier, later in pairs if later >= since)


def case() -> tuple[bool, str]:
    interval, percent = map(int, (rig.VARIANT or "300,100").split(","))
    cores = sorted(os.sched_getaffinity(0))
    near, far = (cores[: len(cores) // 2], cores[len(cores) // 2 :]) if len(cores) >= 16 else (cores, cores)
    os.sched_setaffinity(0, far)
    store, standby = start_s3(), Region("standby")
    must(f"emberfs backup init {REPO}")
    os.sched_setaffinity(0, near)
    first = Region("first")
    first.volume(*VOLUMES)
    serve_mail(first, "old")
    first.stop()
    for node in 1, 2, 3:
        with first.config(node).open("a") as config:
            config.write(f'\n[backup]\nrepo = "s3://backups"\nkey_file = "{WORK}/key"\ninterval_s = {interval}\n')
    first.start()
    must(f"emberfs standby follow {standby.mount(1)} {REPO}")
    until("a backup of each volume", lambda: time.sleep(1) or max(lags(standby)) < float("inf"), 2 * interval + 120)

    p99s: dict[bool, list[float]] = {False: [], True: []}
    for is_busy in [False, True] * 3:
        # Without an answer from the store, neither the backups nor the followers have anything to do.
        store.send_signal(signal.SIGCONT if is_busy else signal.SIGSTOP)
        bench = load(first, PROBE_S, percent)
        while is_busy and bench.poll() is None:
            run(f"emberfs backup run --quick {first.mount(1)}/{VOLUMES[int(time.time()) % len(VOLUMES)]}")
        p99s[is_busy].append(round(report(bench)["p99_us"] / 1000, 2))

    thawed = time.time()
    until("the standby to catch up", lambda: time.sleep(1) or max(lags(standby)) < time.time() - thawed, 2 * interval + 300)

    began, lag = time.time(), 0.0
    bench = load(first, 2 * interval + interval // 2, percent, "--keep")
    while bench.poll() is None:
        lag = max(lag, *lags(standby))
        time.sleep(2)
    loaded, gap = report(bench), longest_gap(began)
    print(f"{loaded['ops_per_s']:.0f} fsyncs a second; backups at most {gap:.0f} s apart; a lag of at most {lag} s")
    usual, scheduled = statistics.median(p99s[False]), round(loaded["p99_us"] / 1000, 2)
    ratio = max(scheduled, statistics.median(p99s[True])) / usual
    print(f"p99 in ms: {p99s[False]} alone, {scheduled} beside the schedule, {p99s[True]} beside one backup after the other")

    for node in 1, 2, 3:
        must(f"emberfs dev kill {node} --dir {first.dir}")
    lost = time.monotonic()
    promote = rig.spawn(f"emberfs standby promote {standby.mount(1)}", "promote")
    until("the promotion", lambda: "The cluster is writable" in Path("promote.log").read_text(), 600)
    promoted = time.monotonic() - lost
    has_mail = serve_mail(standby, "new") == 2
    served = time.monotonic() - lost
    rig.finish([promote])
    print(f"`promote` ended after {time.monotonic() - lost:.1f} s")
    print(run(f"grep -h WARN {standby.dir}/node/*/log | tail -20")[1])
    is_right = gap <= 1.1 * interval and lag <= 2 * interval and ratio <= 1.3 and has_mail and served < 60
    return is_right, (
        f"backups at most {gap:.0f} s apart, a lag of at most {lag} s, {ratio:.2f} times the p99; promoted after "
        f"{promoted:.1f} s, and {'old and new' if has_mail else 'NOT ALL'} mail served in each volume after {served:.1f} s"
    )


rig.main(case, "curl /usr/sbin/dovecot")
