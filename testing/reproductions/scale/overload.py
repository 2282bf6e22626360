"""What the cases of overload share: disks of a real size, floods, and a witness that delivers mail."""

import collections
import os
import subprocess
import sys
import time
import urllib.request
from pathlib import Path

import rig
from rig import must

HERE = Path(__file__).resolve().parent
BEGAN = time.monotonic()


def note(*words):
    print(f"{time.monotonic() - BEGAN:6.1f}", *words, flush=True)


class Flood:
    """Runs flood.c, which describes the arguments."""

    def __init__(self, arguments, env=rig.LIBRARY):
        if not os.path.exists("flood"):
            must(f"cc -O2 -w -o flood {HERE}/flood.c")
        self.log = Path(f"flood-{time.monotonic_ns()}.out")
        self.child = subprocess.Popen(
            ["./flood", *arguments.split()], env=os.environ | env, stdout=self.log.open("a"), stderr=subprocess.STDOUT
        )

    def is_over(self):
        return self.child.poll() is not None

    def result(self):
        """How many calls succeeded, each error's count, and the longest call."""
        lines = [line.split() for line in self.log.read_text().splitlines()]
        ends = [it for it in lines if it[0] == "END"]
        errors = collections.Counter(f"{it[2]} {it[3].split('(')[0]}" for it in lines if it[0] == "ERR")
        return sum(int(it[1]) for it in ends), dict(errors), max((float(it[3]) for it in ends), default=0)


class Witness:
    """Another process, which delivers a small synced message every 100 ms."""

    LOOP = """if True:
        import errno, os, sys, time
        for n in range(10**9):
            began, error = time.monotonic(), "ok"
            try:
                fd = os.open(f"{sys.argv[1]}/witness-{os.getpid()}-{n % 50}", os.O_WRONLY | os.O_CREAT)
                try: os.pwrite(fd, bytes([n % 256]) * 4096, 0), os.fsync(fd)
                finally: os.close(fd)
            except OSError as failure: error = errno.errorcode[failure.errno]
            print(began, time.monotonic() - began, error, flush=True)
            time.sleep(0.1)"""

    def __init__(self, directory, env=rig.LIBRARY):
        self.log = Path(f"witness-{time.monotonic_ns()}.out")
        self.child = subprocess.Popen([sys.executable, "-c", self.LOOP, directory], env=os.environ | env, stdout=self.log.open("a"))

    def result(self, since=0):
        """The count of each outcome, and the longest delivery, among those that ended after `since`."""
        lines = [line.split() for line in self.log.read_text().splitlines()]
        lines = [it for it in lines if len(it) == 3 and float(it[0]) + float(it[1]) >= since]
        return dict(collections.Counter(it[2] for it in lines)), round(max((float(it[1]) for it in lines), default=0), 2)


def large_disk(free_mb):
    """For Machines: ext4 of 64 GB. Another file takes all but `free_mb` of it, and costs no memory."""
    return lambda path: must(
        f"truncate -s 64G {path}.image && mkfs.ext4 -qF -m0 -T largefile -J size=32 -E lazy_journal_init=1,nodiscard {path}.image && "
        f"mount -o loop,discard,noinit_itable {path}.image {path} && "
        f"fallocate -l $(($(df -BM --output=avail {path} | tr -dc 0-9) - {free_mb}))M {path}/other"
    )


def free_mb(n):
    disk = os.statvfs(f"disk{n}")
    return disk.f_bavail * disk.f_frsize >> 20


def metrics(n):
    try:
        text = urllib.request.urlopen(f"http://10.9.0.{n}:7480/metrics", timeout=5).read().decode()
    except OSError:
        return {}
    return {line.split()[0]: float(line.split()[-1]) for line in text.splitlines() if line[0] != "#"}


def keep_to_cores(count):
    """Gives this case, and all that it starts, the same few processors on any machine."""
    cores = sorted(os.sched_getaffinity(0))
    rig.need(len(cores) >= count, f"this needs {count} processors")
    os.sched_setaffinity(0, cores[:count])


def server_loads(directories, options):
    """Starts `emberfs bench server` once for each list of directories, and returns when all have begun."""
    loads = [
        subprocess.Popen(
            f"emberfs exec -- emberfs bench server --cue --mailboxes 1024 {options}".split() + [f"--dir={it}" for it in some],
            stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True,
        )  # fmt: skip
        for some in directories
    ]
    rig.need(all(it.stdout.readline().startswith("ready") for it in loads), "the load did not start")
    for it in loads:
        it.stdin.write("\n"), it.stdin.flush()
    return loads
