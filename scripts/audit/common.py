"""What the programs of the audit share: the site's description, a clock, and the observer's files."""

import json
import os
import shutil
import subprocess
import time
import urllib.request
from pathlib import Path

HERE = Path(__file__).resolve().parent
FILES_PORT, CLOCK_PORT, S3_PORT, IMAP_PORT, LMTP_PORT = 7500, 7501, 7510, 7143, 7024
MOUNT = Path("/mnt/emberfs")
NOBODY = 65534
S3_KEYS = {"AWS_ACCESS_KEY_ID": "emberfs", "AWS_SECRET_ACCESS_KEY": "not-a-secret"}


class Site:
    """One cluster under audit, as one of its hosts sees it."""

    def __init__(self, path, host):
        self.path, self.host = str(Path(path).resolve()), host
        site = json.loads(Path(path).read_text())
        self.servers, self.etcd, self.observer = site["servers"], site["etcd"], site["observer"]
        self.data, self.work = Path(site["data"]), Path(site["work"])
        self.journals = Path(site.get("journals", site["data"]))
        self.certificates = Path(site["certificates"])
        self.node = self.servers.index(host) + 1 if host in self.servers else None
        self.out = self.work / "out"
        self.bin, self.first_bin = Path(site["bin"]), Path(site.get("previous_bin", site["bin"]))
        self.racks = site.get("racks") or {host: host for host in self.servers}
        self.etcd_options = site.get("etcd_options", "")
        if site["bin"] not in os.environ["PATH"]:
            os.environ["PATH"] = f"{self.work}/bin:{self.bin}:{os.environ['PATH']}:/usr/sbin"
        os.environ.update(S3_KEYS, AWS_REGION="us-east-1")
        os.environ["AWS_ENDPOINT_URL"] = f"http://{self.observer}:{S3_PORT}"

    def erase(self):
        """Empties the work directory, and installs the programs that a run begins with."""
        shutil.rmtree(self.work, ignore_errors=True)
        self.out.mkdir(parents=True)
        self.install_programs(self.first_bin)

    def clear_records(self):
        """Keeps only the clock's origin, and the logs of the programs that outlive a run."""
        for path in self.out.iterdir():
            if not path.name.startswith(("clock-", "node.log", "dovecot.log")):
                path.unlink()

    def install_programs(self, source):
        """Replaces each program by a rename, as a package manager does."""
        (self.work / "bin").mkdir(exist_ok=True)
        for name in ("emberfs", "emberfs-lab", "libemberfs_preload.so"):
            shutil.copy(source / name, self.work / "bin/new")
            (self.work / "bin/new").rename(self.work / "bin" / name)

    def settings(self):
        """The settings of the present run."""
        return json.loads((self.work / "run.json").read_text())

    def download(self, name):
        return urllib.request.urlopen(self._url(name), timeout=10).read()

    def upload(self, name, data):
        urllib.request.urlopen(urllib.request.Request(self._url(name), data, method="PUT"))

    def _url(self, name):
        return f"http://{self.observer}:{FILES_PORT}/{name}"

    def spawn(self, log, *command):
        """Starts a program that outlives this one."""
        self.out.mkdir(parents=True, exist_ok=True)
        with open(self.out / f"{log}.log", "a") as output:
            process = subprocess.Popen(
                list(map(str, command)),
                stdin=subprocess.DEVNULL,
                stdout=output,
                stderr=output,
                start_new_session=True,
            )
        return process

    def command(self, *words):
        """The command line for another verb of the audit on this host."""
        return [HERE / "audit", self.path, self.host, *words]

    def clock(self):
        """Returns the recorder's clock, which never steps, as a function that gives seconds."""
        boot = Path("/proc/sys/kernel/random/boot_id").read_text().strip()
        path = self.out / f"clock-{boot}"
        if not path.exists():
            path.write_text(str(time.time_ns() - time.clock_gettime_ns(time.CLOCK_BOOTTIME)))
        booted = int(path.read_text()) / 1e9
        return lambda: booted + time.clock_gettime(time.CLOCK_BOOTTIME)

    def note(self, name, *fields):
        """Appends one line to a record."""
        with open(self.out / name, "a") as record:
            record.write(json.dumps(fields) + "\n")


def run(*command, check=True, timeout=None):
    """Runs a command, and returns its exit code and output."""
    done = subprocess.run(
        list(map(str, command)),
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
        errors="replace",
        timeout=timeout,
    )
    if check and done.returncode:
        raise SystemExit(f"{command[:4]} failed: {done.stdout}")
    return done


def wait_for(what, condition, seconds=60, step=0.05):
    deadline = time.monotonic() + seconds
    while not condition():
        if time.monotonic() > deadline:
            raise SystemExit(f"gave up waiting for {what}")
        time.sleep(step)


def records(path):
    """Reads a record. A line that a loss of power has cut short is skipped."""
    for line in path.read_text().splitlines() if path.exists() else []:
        try:
            yield json.loads(line)
        except ValueError:
            pass
