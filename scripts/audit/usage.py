"""What a machine's processors, disks and links did, and how long the disk and a link take by themselves."""

import contextlib
import mmap
import os
import socket
import tempfile
import threading
import time
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Self

ECHO_PORT = 7620
PROBE_BYTES, PROBE_REST_SECONDS = 8192, 0.01
# The node's threads, by the beginnings of their names. Its others are counted together.
THREADS = {"engine": "engine", "flusher": "flusher", "send": "senders", "digest": "digestion", "rocksdb": "compaction"}


def read_counters() -> dict[str, float]:
    """Totals that only grow. Each is named for its rate, which is what `between` gives."""
    tick, found = os.sysconf("SC_CLK_TCK"), Counter[str]()
    totals: dict[str, float] = {"seconds": time.monotonic()}
    user, nice, system, idle, iowait, irq, softirq, steal = map(int, Path("/proc/stat").read_text().split()[1:9])
    totals |= {"cores: busy": (user + nice + system + irq + softirq) / tick, "cores: idle": (idle + iowait) / tick}
    totals |= {"cores: interrupts": (irq + softirq) / tick, "cores: stolen by the host": steal / tick}
    for process in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            program = (process / "comm").read_text().strip()
            for task in (process / "task").iterdir() if program == "emberfs" else []:
                # The daemon's main thread is its first engine thread.
                thread = "engine" if task.name == process.name else (task / "comm").read_text()
                group = next((name for start, name in THREADS.items() if thread.startswith(start)), "other threads")
                running, queued, _ = map(int, (task / "schedstat").read_text().split())
                found[f"cores: the node's {group}"] += running
                found["cores: the node's engine, waiting for one"] += queued if group == "engine" else 0
    totals |= {name: nanoseconds / 1e9 for name, nanoseconds in sorted(found.items())}
    waited = Path("/proc/pressure/cpu").read_text().split()[4].removeprefix("total=")
    totals["share of the time in which a thread waits for a core"] = int(waited) / 1e6

    lines = [it.split() for it in Path("/proc/diskstats").read_text().splitlines()]
    disk = max(lines, key=lambda it: int(it[9]))
    totals |= {"disk: MB written a second": int(disk[9]) * 512 / 1e6, "disk: flushes a second": int(disk[18])}
    totals["disk: share of the time busy"] = int(disk[12]) / 1e3
    tcp = [it.split() for it in Path("/proc/net/snmp").read_text().splitlines() if it.startswith("Tcp:")]
    segments = dict(zip(*tcp, strict=True))
    return totals | {"TCP segments sent a second": int(segments["OutSegs"]), "resent": int(segments["RetransSegs"])}


def between(before: dict[str, float], after: dict[str, float]) -> dict[str, float]:
    seconds = after["seconds"] - before["seconds"]
    return {name: (total - before.get(name, 0)) / seconds for name, total in after.items() if name != "seconds"}


class Probes(contextlib.ExitStack):
    """Times a durable write in a directory, and a round trip to a host that has `Probes` too."""

    def __init__(self, directory: Path, host: str) -> None:
        super().__init__()
        self.directory, self.peer = directory, (socket.gethostbyname(host), ECHO_PORT)

    def __enter__(self) -> Self:
        path = self.enter_context(tempfile.NamedTemporaryFile(dir=self.directory)).name
        self.file, self.page = os.open(path, os.O_WRONLY | os.O_DIRECT | os.O_DSYNC), mmap.mmap(-1, PROBE_BYTES)
        self.callback(os.close, self.file)
        self.flush()
        self.link, echo = (self.enter_context(socket.socket(type=socket.SOCK_DGRAM)) for _ in range(2))
        self.link.settimeout(1)
        echo.bind(("", ECHO_PORT))

        def answer() -> None:
            with contextlib.suppress(OSError):
                while True:
                    echo.sendto(*echo.recvfrom(PROBE_BYTES))

        threading.Thread(target=answer, daemon=True).start()
        return self

    def flush(self) -> None:
        os.pwrite(self.file, self.page, 0)

    def round_trip(self) -> None:
        asked = os.urandom(8)
        self.link.sendto(asked, self.peer)
        with contextlib.suppress(TimeoutError):
            while self.link.recv(PROBE_BYTES) != asked:
                pass

    def measure(self, seconds: float) -> dict[str, float]:
        deadline = time.monotonic() + seconds

        def repeat(probe: Callable[[], None]) -> list[float]:
            times: list[float] = []
            while not times or time.monotonic() < deadline:
                began = time.monotonic()
                probe()
                times.append((time.monotonic() - began) * 1e3)
                time.sleep(PROBE_REST_SECONDS)
            return sorted(times)

        with ThreadPoolExecutor() as pool:
            probed = zip(("a flush", "a round trip"), pool.map(repeat, (self.flush, self.round_trip)), strict=True)
            return {f"{name}: p{rank}, ms": times[len(times) * rank // 100] for name, times in probed for rank in (50, 99)}
