"""What these cases share: clusters from `emberfs init` and `enroll`, on one real etcd, with one backup repository."""

import hashlib
import json
import os
import re
import shutil
import stat
import subprocess

import rig
from rig import WORK, must, run, until
from rig import say as say

REPO = f"--repo {WORK}/repo --key-file {WORK}/key"


def backups(path="/", repo=REPO):
    return json.loads(must(f"emberfs backup list {path} --json {repo} 2>/dev/null"))


def schedule(interval=0, more="", repo=f"{WORK}/repo", key=f"{WORK}/key"):
    return f'[backup]\nrepo = "{repo}"\nkey_file = "{key}"\ninterval_s = {interval}\n{more}\n'


def deliver(home, count, tag="m", size=2000):
    """Writes confirmed messages, and returns them by name."""
    os.makedirs(home, exist_ok=True)
    mail = {f"{tag}{n}": os.urandom(size) for n in range(count)}
    for name, data in mail.items():
        rig.save(f"{home}/{name}", data)
    return mail


def found_below(top, mail):
    """How many of the messages are anywhere below a directory, under any name."""
    there = {rig.contents(f"{at}/{name}") for at, _, names in os.walk(top) for name in names}
    return sum(data in there for data in mail.values())


def browse(repo: str, path: str = "/", options: str = "", launcher: str = "") -> subprocess.Popen[bytes]:
    """Mounts the backups of `path` on `history`."""
    process = rig.spawn(f"{launcher} emberfs backup mount {options} history {path} {repo}", "mount")
    until("the mount of the backups", lambda: os.path.ismount("history") or process.poll() is not None)
    rig.need(process.poll() is None, f"`backup mount` has ended: {rig.contents('mount.log')}")
    return process


def tree(top):
    found = {}
    for at, directories, files in os.walk(top):
        for path in (f"{at}/{name}" for name in directories + files):
            it = os.lstat(path)
            body = (
                (hashlib.md5(rig.contents(path)).hexdigest(), it.st_mtime_ns, it.st_nlink)
                if stat.S_ISREG(it.st_mode)
                else None
            )
            found[path[len(top) :]] = (it.st_mode, it.st_uid, it.st_gid, body)
    return found


class Plant(rig.Cluster):
    """Each node is a separate `emberfs node`. `tail` is added to every node's configuration."""

    count = 0

    def __init__(self, size=3, tail="", etcd=None, trusted=True, name=None):
        Plant.count += 1
        self.number, self.name, self.nodes, self.tail = Plant.count, f"c{Plant.count}", {}, tail
        self.dir, self.trusted = f"{WORK}/{self.name}", trusted
        if self.number == 1:
            etcd or rig.start_etcd("etcd", "http")
            must(f"emberfs backup init {REPO}")
        servers = " ".join(f"{self.address(n)}@r{n}" for n in range(1, size + 1))
        etcd = etcd or "--etcd http://127.0.0.1:2379"
        must(f"emberfs init --dir {self.dir} --name {name or self.name} {etcd} {servers}")
        self.size = size

    def up(self):
        for node in range(1, self.size + 1):
            os.path.exists(self.config(node)) or self.enroll(node)
        self.start(*range(1, self.size + 1))
        self.healthy()
        return self

    def address(self, node):
        return f"127.0.0.1:{7300 + 100 * self.number + node}"

    def mount(self, node):
        return f"{self.dir}m{node}"

    def data(self, node):
        return f"{self.dir}d{node}"

    def config(self, node):
        return f"{self.dir}/node/{node}/config.toml"

    def enroll(self, node, options=""):
        clock = f"--clock-runs-through-pauses={str(self.trusted).lower()}" if self.trusted is not None else ""
        must(
            f"emberfs enroll {node} --dir {self.dir} --mount {self.mount(node)} --data-dir {self.data(node)} "
            f"--journal-mb 32 --cache-mb 64 {clock} {options}"
        )
        text = re.sub(r"(?m)^(http|pid_file) = .*\n", "", open(self.config(node)).read())
        tail = "" if "[backup]" in text else self.tail  # A new node inherits that section.
        http = f'http = "127.0.0.1:{7380 + 100 * self.number + node}"\npid_file = "{self.dir}pid{node}"\n'
        open(self.config(node), "w").write(f"{http}{text}\n{tail}")

    def start(self, *nodes):
        for node in nodes:
            self.nodes[node] = rig.spawn(f"emberfs node --config {self.config(node)}", f"{self.name}node{node}")
        for node in nodes:
            until(
                f"the mount of node {node}",
                lambda node=node: f" {self.mount(node)} fuse" in open("/proc/mounts").read(),
                30,
            )

    def stop(self, *nodes):
        for node in nodes:
            self.nodes[node].terminate()
        for node in nodes:
            self.nodes.pop(node).wait(30)

    def daemon(self, node):
        return int(rig.contents(f"{self.dir}pid{node}") or 0)

    def kill(self, *nodes):
        for node in nodes:
            daemon = self.daemon(node)
            self.nodes[node].kill()
            run(f"kill -9 {daemon}") if daemon else None
        for node in nodes:
            self.nodes.pop(node).wait(30)
            run(f"umount -f -l {self.mount(node)}")

    def wipe(self, *nodes):
        for node in nodes:
            shutil.rmtree(self.data(node))

    def healthy(self, node=1, limit=40):
        line = f"emberfs status --cluster {self.mount(node)}"
        rig.eventually(lambda: run(line)[0] == 0, limit) or must(line)

    def back_up(self, path: str) -> dict[str, str]:
        must(f"emberfs backup run {self.mount(1)}{path}")
        return backups(path)[-1]

    def accept_loss(self, node, *paths):
        """Follows the runbook, until these directories can be listed again."""

        def is_back():
            run(f"emberfs accept-loss --all --yes {self.mount(node)}", limit=20)
            return all(run(f"ls {self.mount(node)}/{path}", limit=10)[0] == 0 for path in ("", *paths))

        until("the volumes after accept-loss", is_back, 60)
