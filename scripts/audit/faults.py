"""The faults that a server can inflict on itself. Each records when it began and ended."""

import collections
import contextlib
import os
import random
import shutil
import signal
import time

import server
from common import MOUNT, records, run, wait_for

BYTES_PER_FLIP = 64 << 10
APPENDERS = 300


@contextlib.contextmanager
def span(site, kind):
    now = site.clock()
    begun = now()
    try:
        yield
    finally:
        site.note("faults", kind, begun, now())


def daemon(site):
    return int((site.work / "pid").read_text() or 0)


def boot(site, disk="same"):
    """Starts a server after a loss of power. `disk` is same, save, old, empty or rotten."""
    data, saved = site.data / "emberfs", site.work / "saved"
    with span(site, "stopped"):
        if disk == "save":
            shutil.rmtree(saved, ignore_errors=True)
            run("cp", "-a", data, saved)
        if disk in ("old", "empty"):
            shutil.rmtree(data)
        if disk == "old":
            run("cp", "-a", saved, data)
        if disk == "rotten":
            for table in data.glob("store/index/*.sst"):
                flip(table, [random.randrange(max(table.stat().st_size // 2, 1))])
        if disk in ("old", "empty", "rotten"):
            run("sync", "-f", site.data)
    server.start(site)


def replace_daemon(site, how):
    with span(site, "stopped"):
        old = daemon(site)
        os.kill(old, how)
        wait_for("the daemon to end", lambda: not os.path.exists(f"/proc/{old}"))
        wait_for("a new daemon", server.is_answering)


def kill(site):
    replace_daemon(site, signal.SIGKILL)


def reload(site):
    """Installs the programs under audit, which may be there already, and replaces the daemon."""
    site.install_programs(site.bin)
    replace_daemon(site, signal.SIGTERM)


def roll_back(site):
    site.install_programs(site.first_bin)
    replace_daemon(site, signal.SIGTERM)


def finalize(site):
    """Ends an upgrade, after which the nodes use the new protocol."""
    done = run("emberfs", "finalize", MOUNT, check=False)
    site.note("checks", "finalize", done.returncode, done.stdout)


def freeze(site, seconds):
    with span(site, "stopped"):
        pid = daemon(site)
        # A running supervisor would resume the daemon after 3 s.
        with open(f"/proc/{pid}/status") as status:
            supervisor = int(status.read().split("\nPPid:")[1].split()[0])
        os.kill(supervisor, signal.SIGSTOP)
        os.kill(pid, signal.SIGSTOP)
        time.sleep(float(seconds))
        os.kill(pid, signal.SIGCONT)
        os.kill(supervisor, signal.SIGCONT)


def fill(site, seconds):
    """Keeps the disk full, also of what the node frees meanwhile."""
    path, deadline = site.data / "filler", time.monotonic() + float(seconds)
    # The start is noted too, in case the power is lost before the end.
    now = site.clock()()
    site.note("faults", "full", now, now + float(seconds))
    with span(site, "full"), open(path, "wb") as filler:
        while time.monotonic() < deadline:
            for size in (1 << 28, 1 << 22, 1 << 12):
                with contextlib.suppress(OSError):
                    while True:
                        os.posix_fallocate(filler.fileno(), os.path.getsize(path), size)
            time.sleep(0.2)
        path.unlink()


def flip(path, offsets):
    with contextlib.suppress(FileNotFoundError), open(path, "r+b", buffering=0) as file:
        for offset in offsets:
            if byte := os.pread(file.fileno(), 1, offset):
                os.pwrite(file.fileno(), bytes([byte[0] ^ 0xFF]), offset)


def rot(site):
    """Inverts bytes all over the stored contents, while the node runs."""
    with span(site, "disk"):
        for segment in site.data.glob("emberfs/store/segments/*"):
            with contextlib.suppress(FileNotFoundError):
                size = segment.stat().st_size
                flip(segment, random.sample(range(size), size // BYTES_PER_FLIP))


def move(site):
    """Makes this node the primary of a few volumes, which may have to be copied here first."""
    chosen = random.Random(site.node).choices(server.volumes(site), k=2)
    for volume in [*chosen, MOUNT / "caches", MOUNT / f"mail{site.node % 3}"]:
        done = run("emberfs", "volume", "move", volume, "--to", site.node, check=False)
        site.note("moves", done.returncode, done.stdout)


def burst(site, seconds):
    """Eight processes write 1 MiB at a time, and offer 400 MB/s together."""
    for writer in range(8):
        site.spawn("burst", "emberfs", "exec", *site.command("write-heavily", writer, seconds))


def write_heavily(site, writer, seconds):
    volumes, data = server.volumes(site), os.urandom(1 << 20)
    path = volumes[int(writer) % len(volumes)] / f"burst-{site.node}-{writer}"
    begun, count = time.monotonic(), 0
    while (elapsed := time.monotonic() - begun) < float(seconds):
        time.sleep(max(count / 48 - elapsed, 0.001))
        with contextlib.suppress(OSError), open(os.open(path, os.O_CREAT | os.O_RDWR), "rb") as file:
            os.pwrite(file.fileno(), data, count % 8 << 20)
            count += 1
    site.note("bursts", count / elapsed)


def appenders(site, seconds, way):
    """Starts 300 processes that append to one file and fsync it, without a rest."""
    library = ["emberfs", "exec"] if way == "library" else []
    site.spawn("burst", *library, *site.command("append-together", seconds, way))


def append_together(site, seconds, way):
    path, deadline = MOUNT / f"caches/appenders-{os.getpid()}", time.monotonic() + float(seconds)
    file = None

    def timed(call, *arguments):
        begun = time.monotonic()
        try:
            call(file, *arguments)
        finally:
            waits.append(round(time.monotonic() - begun, 3))

    for process in range(APPENDERS):
        if os.fork() == 0:
            waits, confirmed, errors = [], [], 0
            while time.monotonic() < deadline:
                line = f"{process}-{len(waits)}"
                try:
                    file = file or os.open(path, os.O_CREAT | os.O_WRONLY | os.O_APPEND, 0o644)
                    timed(os.write, f"{line}\n".encode())
                    timed(os.fsync)
                    confirmed.append(line)
                except OSError:
                    file, errors = None, errors + 1
                    time.sleep(0.1)
            site.note(path.name, waits, confirmed, errors)
            os._exit(0)
    for _ in range(APPENDERS):
        os.wait()
    waits, confirmed, errors = zip(*records(site.out / path.name))
    lines = collections.Counter(path.read_text().split())
    wrong = [line for process in confirmed for line in process if lines[line] != 1]
    waits = sorted(wait for process in waits for wait in process)
    late = sum(wait > 5 for wait in waits)
    site.note("appenders", way, len(waits), sum(errors), waits[len(waits) // 2], waits[-1], late, wrong)


def later(site, *verb):
    """Starts a verb, and returns at once."""
    site.spawn("faults", *site.command(*verb))


VERBS = [boot, kill, reload, roll_back, finalize, freeze, fill, rot, move, later]
VERBS += [burst, write_heavily, appenders, append_together]
