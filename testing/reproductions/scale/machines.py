"""Enrolled nodes for the stress cases. Each has its own network namespace, its own tmpfs disk and its own process group."""

import os
import re
import signal
import subprocess

import rig
from rig import WORK, must, run, until


class Machines(rig.Enrolled):
    def __init__(self, count=3, trusted=True, disk_mb=1200, journal_mb=64, cache_mb=64, settings="", make_disk=None):
        self.nodes, self.supervisor, self.disk_mb = list(range(1, count + 1)), {}, disk_mb
        must(
            "mount -t tmpfs run /run && ip link add hub type bridge && ip addr add 10.9.0.254/24 dev hub && ip link set hub up"
        )
        for n in self.nodes:
            must(
                f"ip netns add n{n} && ip link add v{n} type veth peer name eth0 netns n{n} && ip link set v{n} master hub up && "
                f"ip -n n{n} addr add 10.9.0.{n}/24 dev eth0 && ip -n n{n} link set eth0 up && ip -n n{n} link set lo up && "
                f"mkdir disk{n}"
            )
            make_disk(f"disk{n}") if make_disk else must(f"mount -t tmpfs -o size={disk_mb}m,mode=755 disk disk{n}")
        url, peer = "http://10.9.0.254:2379", "http://127.0.0.1:2380"
        rig.spawn(
            f"etcd --data-dir etcd --listen-client-urls {url} --advertise-client-urls {url} --listen-peer-urls {peer} "
            f"--initial-advertise-peer-urls {peer} --initial-cluster default={peer}",
            "etcd",
        )
        until("etcd", lambda: run(f"etcdctl --endpoints {url} get x", limit=5)[0] == 0, 20)
        must(f"emberfs init --dir cluster --etcd {url} " + " ".join(f"10.9.0.{n}:7400@r{n}" for n in self.nodes))
        for n in self.nodes:
            must(
                f"{self.inside(n)} emberfs enroll {n} --dir cluster --mount {self.mount(n)} --data-dir {WORK}/disk{n}/data "
                f"--journal-mb {journal_mb} --cache-mb {cache_mb} --clock-runs-through-pauses={str(trusted).lower()}"
            )
            text = re.sub(r"(?m)^(http|pid_file) = .*\n", "", self.config(n).read_text())
            self.config(n).write_text(f'http = "10.9.0.{n}:7480"\npid_file = "{WORK}/pid{n}"\n{settings}\n{text}')
        for n in self.nodes:
            self.boot(n)
        until("the nodes", lambda: all(os.path.ismount(self.mount(n)) and self.is_healthy(n) for n in self.nodes))

    def inside(self, n):
        return f"nsenter --net=/run/netns/n{n}"

    def must(self, n: int, line: str) -> str:
        return must(f"{self.inside(n)} {line}")

    def boot(self, n):
        self.supervisor[n] = subprocess.Popen(
            f"{self.inside(n)} emberfs node --config {self.config(n)}".split(),
            start_new_session=True,
            stdin=subprocess.DEVNULL,
            stdout=open(f"node{n}.log", "a"),
            stderr=subprocess.STDOUT,
        )

    def daemon(self, n):
        return int(open(f"{WORK}/pid{n}").read())

    def processes(self, n):
        found = []
        for pid in filter(str.isdigit, os.listdir("/proc")):
            try:
                if os.getsid(int(pid)) == self.supervisor[n].pid:
                    found.append(int(pid))
            except OSError:
                pass
        return found

    def signal(self, n, number):
        for pid in self.processes(n):
            try:
                os.kill(pid, number)
            except OSError:
                pass

    def kill(self, n):
        self.signal(n, signal.SIGSTOP)
        self.signal(n, signal.SIGKILL)
        self.supervisor[n].wait(20)

    def crash_daemon(self, n):
        os.kill(self.daemon(n), signal.SIGKILL)

    def reload(self, n):
        """What the unit's ExecReload does."""
        for pid in run(f"pgrep --parent {self.supervisor[n].pid}")[1].split():
            os.kill(int(pid), signal.SIGTERM)

    def isolate(self, n):
        must(f"ip link set v{n} nomaster")

    def heal(self, n):
        must(f"ip link set v{n} master hub")
        for other in self.nodes:
            run(f"ip -n n{other} neigh flush all")

    def panics(self):
        return [
            f"node {n}: {it[:400]}"
            for n in self.nodes
            for it in re.findall(r".*panicked.*\n?.*", open(f"node{n}.log", errors="replace").read())
        ]

    def usage(self, n):
        """The anonymous memory in MiB and the descriptors of all of a node's processes, and the MiB on its disk."""
        memory = descriptors = 0
        for pid in self.processes(n):
            try:
                memory += int(re.search(r"RssAnon:\s*(\d+)", open(f"/proc/{pid}/status").read())[1])
                descriptors += len(os.listdir(f"/proc/{pid}/fd"))
            except (OSError, TypeError):
                pass
        disk = os.statvfs(f"disk{n}")
        return memory >> 10, descriptors, (disk.f_blocks - disk.f_bfree) * disk.f_bsize >> 20
