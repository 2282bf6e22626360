"""An enrolled cluster whose nodes and etcd a case starts, stops and restores by hand, as an operator would."""

import json
import re
import socket
import subprocess
import threading
from collections.abc import Callable
from typing import Any

import rig
from rig import WORK, background, must, run, spawn, until


def check(case: Callable[[], list[str]]) -> None:
    """These cases are long, and wait by repeating an operator's commands."""
    rig.check(case, tools="etcd etcdctl", limit=400, poll=0.2)


class Etcd:
    def __init__(self, name: str = "etcd", port: int = 2379, options: str = "") -> None:
        self.name, self.port, self.options = name, port, options
        self.url, self.peer = f"http://127.0.0.1:{port}", f"http://127.0.0.1:{port + 1}"
        self.ctl = f"etcdctl --endpoints {self.url}"
        self.identity = (
            f"--name e --data-dir {name} --initial-cluster e={self.peer} --initial-advertise-peer-urls {self.peer}"
        )
        self.start()

    def start(self) -> None:
        self.process = spawn(
            f"etcd {self.identity} --listen-client-urls {self.url} --advertise-client-urls {self.url} "
            f"--listen-peer-urls {self.peer} --election-timeout 500 --heartbeat-interval 50 {self.options}",
            self.name,
        )
        until("etcd", lambda: run(f"{self.ctl} get x", 5)[0] == 0)

    def stop(self) -> None:
        self.process.kill()
        self.process.wait()

    def restore(self, snapshot: str) -> None:
        self.stop()
        must(f"rm -rf {self.name}; sleep 2.5; etcdctl snapshot restore {snapshot} {self.identity}")
        self.start()

    def get(self, key: str) -> Any:
        return json.loads(must(f"{self.ctl} get --print-value-only {key}"))

    def put(self, key: str, value: Any) -> None:
        subprocess.run([*self.ctl.split(), "put", key, json.dumps(value)], check=True, stdout=subprocess.DEVNULL)


class Operated(rig.Cluster):
    """Node N mounts on mN, keeps its data in dataN, and writes to nodeN.log. `extra` is added to each one's settings."""

    def __init__(self, etcd: Etcd, nodes: int = 3, dir: str = "cluster", extra: str = "", init: str = "") -> None:
        self.dir, self.nodes, self.extra = dir, range(1, nodes + 1), extra
        self.running: dict[int, subprocess.Popen[bytes]] = {}
        servers = " ".join(f"127.0.0.1:{7400 + n}" for n in self.nodes)
        must(f"emberfs init --dir {dir} --etcd {etcd.url} {init} {servers}")
        for n in self.nodes:
            self.enroll(n)

    def mount(self, n: int) -> str:
        return f"{WORK}/m{n}"

    def config(self, n: int) -> str:
        return f"{WORK}/{self.dir}/node/{n}/config.toml"

    def enroll(self, n: int, options: str = "") -> None:
        must(
            f"emberfs enroll {n} --dir {self.dir} --mount m{n} --data-dir data{n} --journal-mb 32 --cache-mb 32 {options}"
        )
        with open(self.config(n)) as config:
            text = re.sub(r"(?m)^(http|runtime_dir|pid_file|polling) = .*\n", "", config.read())
        with open(self.config(n), "w") as config:
            config.write(f'http = "127.0.0.1:{7480 + n}"\nruntime_dir = "{WORK}/run{n}"\n')
            config.write(f'pid_file = "{WORK}/pid{n}"\npolling = "never"\n')
            config.write(text + ("" if "\n[backup]" in text else self.extra))

    def start(self, *nodes: int, env: dict[str, str] | None = None) -> None:
        for n in nodes or self.nodes:
            self.running[n] = spawn(f"emberfs node --config {self.config(n)}", f"node{n}", env)

    def stop(self, *nodes: int) -> None:
        nodes = nodes or tuple(self.running)
        for n in nodes:
            self.running[n].terminate()
        for n in nodes:
            self.running.pop(n).wait(30)

    def kill(self, n: int) -> None:
        self.running[n].kill()
        self.running.pop(n).wait(30)
        run(f"umount -f -l m{n}")

    def daemon(self, n: int) -> int:
        with open(f"pid{n}") as file:
            return int(file.read())

    def status(self, n: int = 1, show: bool = False) -> tuple[int, str]:
        return run(f"emberfs status --cluster --config {self.config(n)}", show=show)

    def wait_healthy(self, n: int = 1) -> None:
        until("a healthy cluster", lambda: self.status(n)[0] == 0)


class Gate:
    """A TCP relay that can be closed, to cut a node off from etcd or from a peer."""

    def __init__(self, port: int, to: int) -> None:
        self.is_open = threading.Event()
        self.is_open.set()
        background(self.accept, socket.create_server(("127.0.0.1", port)), to)

    def accept(self, listener: socket.socket, to: int) -> None:
        while True:
            near = listener.accept()[0]
            try:
                far = socket.create_connection(("127.0.0.1", to))
            except ConnectionRefusedError:  # A node may be dialled before it listens.
                near.close()
                continue
            background(self.relay, near, far)
            background(self.relay, far, near)

    def relay(self, source: socket.socket, sink: socket.socket) -> None:
        try:
            while data := source.recv(65536):
                self.is_open.wait()
                sink.sendall(data)
            sink.shutdown(socket.SHUT_RDWR)
        except OSError:
            pass
