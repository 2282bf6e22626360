"""Runs three sites on one machine with real etcd, for `scripts/lose-site` and `scripts/lose-site-and-server`."""

import os
import socket
import subprocess
import sys
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path

EMBERFS = os.environ.get("EMBERFS", str(Path(__file__).resolve().parents[2] / "target/release/emberfs"))
os.environ["PATH"] = f"{Path(EMBERFS).resolve().parent}:{os.environ['PATH']}"


def emberfs(*words: object) -> str:
    return subprocess.run([EMBERFS, *map(str, words)], check=True, stdout=subprocess.PIPE, text=True).stdout


def wait_for(what: str, is_done: Callable[[], bool], seconds: float = 300) -> float:
    start = time.monotonic()
    while not is_done():
        if time.monotonic() - start > seconds:
            sys.exit(f"waited {seconds} s in vain for {what}")
        time.sleep(1)
    return time.monotonic() - start


def free_url() -> str:
    with socket.socket() as probe:
        probe.bind(("127.0.0.1", 0))
        return f"http://127.0.0.1:{probe.getsockname()[1]}"


def start(stack: ExitStack, log: Path, words: list[object], ready: str) -> None:
    output = stack.enter_context(log.open("w"))
    # The scheduler shares the cores between sessions first, and etcd must not divide its share with all the clients.
    process = subprocess.Popen(list(map(str, words)), stdout=output, stderr=subprocess.STDOUT, start_new_session=True)
    stack.callback(process.wait)
    stack.callback(process.terminate)
    wait_for(str(log), lambda: ready in log.read_text() or process.poll() is not None)
    if process.poll() is not None:
        sys.exit(log.read_text())


def is_lost(node: int) -> bool:
    return node % 3 == 1


@contextmanager
def running(directory: Path, nodes: int, *options: object) -> Iterator[Path]:
    """Runs `emberfs dev` with these options in a new directory, and gives its full path."""
    directory.mkdir()
    home, client = directory.resolve(), free_url()
    etcd: list[object] = ["etcd", "--data-dir", home / "etcd", "--listen-peer-urls", free_url()]
    etcd += ["--listen-client-urls", client, "--advertise-client-urls", client]
    dev: list[object] = [EMBERFS, "dev", "--dir", home, "--nodes", nodes, "--sites", 3, "--etcd", client]
    dev += ["--journal-mb", 16, "--cache-mb", 16, *options]
    with ExitStack() as stack:
        # A node keeps a reserve in proportion to its disk, so each gets a small one.
        for node in range(1, nodes + 1):
            disk = home / f"node/{node}/data"
            disk.mkdir(parents=True)
            subprocess.run(["mount", "-t", "tmpfs", "-o", "size=160m", "tmpfs", disk], check=True)
            stack.callback(subprocess.run, ["umount", "-l", str(disk)], check=False)
        start(stack, home / "etcd.log", etcd, "ready to serve")
        # The first start writes the configurations. Nodes that poll would take the cores from each other.
        with ExitStack() as first:
            start(first, home / "log", dev, "ready:")
        for config in home.glob("node/*/config.toml"):
            config.write_text(f'polling = "never"\n{config.read_text()}')
        start(stack, home / "log", dev, "ready:")
        yield home
