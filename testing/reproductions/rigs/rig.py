"""What the cases of several areas share.

A case runs in mount, network and pid namespaces of its own, on a tmpfs over WORK. So it can reach only
its own servers, and its processes, mounts and files end with it. Set VERBOSE=1 to see every command.
"""

import ast
import glob
import json
import os
import re
import resource
import select
import shutil
import signal
import subprocess
import sys
import threading
import time
import traceback
from pathlib import Path

LIMIT_S = 175
HERE = Path(__file__).resolve().parent
PROJECT = HERE.parents[2]
CONTROL = "--control" in sys.argv
WORDS = [word for word in sys.argv[1:] if word != "--control"]
if len(WORDS) < 2:
    print(f"usage: {sys.argv[0]} BINARIES WORK [VARIANT] [--control]")
    sys.exit(2)
BINARIES, WORK = map(os.path.abspath, WORDS[:2])
VARIANT = "".join(WORDS[2:])
LIBRARY = {"LD_PRELOAD": f"{WORK}/bin/libemberfs_preload.so"}


class SetupFailed(Exception):
    pass


class Missed(SetupFailed):
    """The product did nothing wrong, but the case lost a race, so that its fault came too early or too late."""


def main(case, tools=""):
    """Runs case(), which returns whether the product is right, and the figure that says so."""
    if not os.environ.get("IN_RIG"):
        sys.exit(enter_namespaces(tools))
    try:
        furnish()
        is_right, figure = case()
        code = 10 if is_right else 11
    except Exception as error:
        traceback.print_exc()
        for log in glob.glob(f"{WORK}/*.log") + glob.glob(f"{WORK}/dev/node/*/log"):
            print(f"--- {log}", *Path(log).read_text(errors="replace").splitlines()[-6:], sep="\n")
        code, figure = 12 if isinstance(error, Missed) else 2, "no set-up: " + " ".join(str(error).split())[:300]
    print(figure, flush=True)
    os._exit(code)


def enter_namespaces(tools):
    missing = [tool for tool in f"unshare ip {BINARIES}/emberfs {tools}".split() if not shutil.which(tool)]
    if missing or os.geteuid():
        print("no set-up: this needs", ", ".join(missing) or "root")
        return 2
    is_new = not os.path.exists(WORK)
    try:
        os.makedirs(WORK, exist_ok=True)
        code = subprocess.call(
            ["unshare", "-mnpf", "--kill-child", "--mount-proc", sys.executable, "-Bu", *sys.argv],
            env=os.environ | {"IN_RIG": "1"},
            timeout=LIMIT_S,
        )
    except (OSError, subprocess.TimeoutExpired) as error:
        print("no set-up:", error if isinstance(error, OSError) else f"not finished in {LIMIT_S} s")
        code = 2
    if is_new and os.path.isdir(WORK):
        os.rmdir(WORK)
    return {10: 0, 11: 1, 12: 3}.get(code, 2)  # So a crash of Python or of unshare is never taken for a verdict.


def furnish():
    os.umask(0o022)
    os.chdir(BINARIES)
    must(
        f"ip link set lo up && mount -t tmpfs shm /dev/shm && mkdir -p {WORK} && "
        f"mount -t tmpfs -o size=14g,mode=755 work {WORK} && mkdir {WORK}/bin && mount -c --bind . {WORK}/bin"
    )
    os.chdir(WORK)
    for name in list(os.environ):
        if name.startswith(("AWS_", "ETCD_", "ETCDCTL_")) or name.lower().endswith("_proxy"):
            del os.environ[name]
    os.environ.update(PATH=f"{WORK}/bin:{os.environ['PATH']}", ETCDCTL_API="3")
    resource.setrlimit(resource.RLIMIT_NOFILE, resource.getrlimit(resource.RLIMIT_NOFILE)[1:] * 2)


def need(holds, otherwise):
    if not holds:
        raise SetupFailed(otherwise)


def need_hit(holds: bool, otherwise: str) -> None:
    """Demands that the fault has met its moment. Judge whatever has happened first, since a miss is run again."""
    if not holds:
        raise Missed(otherwise)


def run(line, limit=60, show=False, env=None):
    """Returns a shell command's exit code and output."""
    done = subprocess.run(
        ["timeout", "-s", "KILL", str(limit), "bash", "-c", line],
        env=os.environ | (env or {}),
        stdin=subprocess.DEVNULL,
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
    )
    text = done.stdout.decode(errors="replace").strip()
    if show or os.environ.get("VERBOSE"):
        print(f"$ {line}\n{text[:1500]}\n[exit {done.returncode}]")
    return done.returncode, text


def must(line, **options):
    code, text = run(line, **options)
    need(code == 0, f"{line}: exit {code}: {text}")
    return text


def spawn(line, log, env=None):
    return subprocess.Popen(
        line.split(),
        env=os.environ | (env or {}),
        stdin=subprocess.DEVNULL,
        stdout=open(f"{log}.log", "a"),
        stderr=subprocess.STDOUT,
    )


def background(work, *arguments):
    thread = threading.Thread(target=work, args=arguments, daemon=True)
    thread.start()
    return thread


def eventually(test, limit):
    end = time.monotonic() + limit
    while not test():
        if time.monotonic() > end:
            return False
        time.sleep(0.05)
    return True


def until(what, test, limit=40):
    need(eventually(test, limit), f"timed out waiting for {what}")


def save(path, data):
    """Writes a file, and has it and its name confirmed."""
    with open(path, "wb") as file:
        file.write(data)
        file.flush()
        os.fsync(file.fileno())
    directory = os.open(os.path.dirname(path), os.O_RDONLY)
    try:
        os.fsync(directory)
    finally:
        os.close(directory)


def serves(directory):
    try:
        save(f"{directory}/probe-{time.monotonic_ns()}", b"probe")
        return True
    except OSError:
        return False


def contents(path):
    return Path(path).read_bytes() if os.path.isfile(path) else None


def restore(repo, files, options=""):
    """Restores everything. Returns the exit code, and how many of `files` came back with the right bytes."""
    shutil.rmtree("out", ignore_errors=True)
    code, _ = run(f"emberfs backup restore / --into out {repo} {options}", limit=45, show=True)
    return code, sum(contents(f"out/{name}") == data for name, data in files.items())


def load(arguments, env=LIBRARY):
    """Starts load.c, which describes the arguments."""
    if not os.path.exists("load"):
        must(f"cc -O2 -o load {HERE}/load.c")
    return subprocess.Popen(
        ["./load", *arguments.split()], env=os.environ | (env or {}), stdout=subprocess.PIPE, text=True
    )


def finish(loads):
    need(not any([process.wait() for process in loads]), "the load failed")


class Process:
    """Another process. It evaluates Python expressions, and answers with the value or an errno's name."""

    LOOP = """if True:
        import errno, fcntl, os, sys
        for line in sys.stdin:
            try: answer = eval(line)
            except OSError as error: answer = errno.errorcode[error.errno]
            print(repr(answer), flush=True)"""

    def __init__(self, env=None):
        self.child = subprocess.Popen(
            [sys.executable, "-c", self.LOOP],
            env=os.environ | (env or {}),
            bufsize=0,
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
        )

    def begin(self, expression):
        self.child.stdin.write(expression.encode() + b"\n")

    def answer(self, limit=20):
        if not select.select([self.child.stdout], [], [], limit)[0]:
            return "waiting"
        return ast.literal_eval(self.child.stdout.readline().decode() or "'killed'")

    def ask(self, expression, limit=20):
        self.begin(expression)
        return self.answer(limit)

    def must(self, expression):
        answer = self.ask(expression)
        need(not failed(answer), f"{expression}: {answer}")
        return answer


def failed(answer):
    return isinstance(answer, str)


class Cluster:
    def is_healthy(self, node, options=""):
        return run(f"emberfs status {options} {self.mount(node)}", limit=15)[0] == 0

    def volume(self, *names, primary=1, replicas="2,3"):
        paths = " ".join(f"{self.mount(primary)}/{name}" for name in names)
        must(f"emberfs volume create --primary {primary} --replicas {replicas} {paths} && chmod 1777 {paths}")
        until("a healthy cluster", lambda: self.is_healthy(primary, "--cluster"))

    def locate(self, node, path):
        return json.loads(must(f"emberfs locate --json {self.mount(node)}/{path}"))


class Dev(Cluster):
    """A cluster of `emberfs dev`."""

    def __init__(self, options="", journal_mb=64):
        process = spawn(f"emberfs dev --dir {WORK}/dev --journal-mb {journal_mb} --cache-mb 128 {options}", "dev")
        until("the cluster", lambda: process.poll() is not None or re.search(b"(?m)^ready", contents("dev.log")))
        need(process.poll() is None, "`emberfs dev` has ended")
        until("a healthy cluster", lambda: self.is_healthy(1, "--cluster"))

    def mount(self, node):
        return f"{WORK}/dev/mnt/{node}"

    def fault(self, words):
        must(f"emberfs dev {words} --dir {WORK}/dev")

    def config(self, node):
        return Path(f"{WORK}/dev/node/{node}/config.toml")

    def pids(self, node):
        """The node's supervisor, daemon and invalidator."""
        found = {}
        for pid in filter(str.isdigit, os.listdir("/proc")):
            try:
                words = Path(f"/proc/{pid}/cmdline").read_text().split("\0")
                parent = int(Path(f"/proc/{pid}/stat").read_text().rsplit(")")[-1].split()[1])
            except OSError:
                continue
            if str(self.config(node)) in words:
                found[int(pid)] = words[0], parent
        return {
            "invalidator" if "invalidator" in program else "daemon" if parent in found else "supervisor": pid
            for pid, (program, parent) in sorted(found.items(), reverse=True)
        }

    def allow_reloads(self, node):
        """Starts the node again with `restart = true`, which is the default outside `emberfs dev`."""
        os.kill(self.pids(node)["supervisor"], signal.SIGTERM)
        until("the node to stop", lambda: not self.pids(node))
        self.config(node).write_text(self.config(node).read_text().replace("restart = false", "restart = true"))
        spawn(f"emberfs node --config {self.config(node)}", f"node{node}")
        until("a healthy cluster", lambda: self.is_healthy(node, "--cluster"))

    def begin_reload(self, node):
        """Does what `systemctl reload emberfs` does, and waits until there is a new daemon."""
        old = self.pids(node)
        for role in "daemon", "invalidator":
            os.kill(old[role], signal.SIGTERM)
        until("a new daemon", lambda: self.pids(node).get("daemon") not in (None, old["daemon"]), 25)

    def reload(self, node, how=signal.SIGTERM):
        """Signals the daemon, and waits until its successor is healthy."""
        old = self.pids(node)["daemon"]
        os.kill(old, how)
        until("a new daemon", lambda: self.pids(node).get("daemon", old) != old and self.is_healthy(node), 15)


class Enrolled(Cluster):
    """Three nodes from `emberfs init` and `enroll`, with the defaults of a bare server. Node N has port 7400 + N."""

    def __init__(self, etcd=None):
        if not etcd:
            etcd = "--etcd http://127.0.0.1:2379"
            start_etcd("etcd", "http")
        must(f"emberfs init --dir cluster {etcd} 127.0.0.1:7401@a 127.0.0.1:7402@b 127.0.0.1:7403@c")

    def mount(self, node):
        return f"{WORK}/m{node}"

    def config(self, node):
        return Path(f"{WORK}/cluster/node/{node}/config.toml")

    def enroll(self, node, options=""):
        said = must(
            f"emberfs enroll {node} --dir cluster --mount {self.mount(node)} --data-dir {WORK}/data{node} "
            f"--journal-mb 64 --cache-mb 64 --clock-runs-through-pauses {options}"
        )
        text = re.sub(r"(?m)^(http|pid_file) = .*\n", "", self.config(node).read_text())
        self.config(node).write_text(f'http = "127.0.0.1:{7480 + node}"\npid_file = "{WORK}/pid{node}"\n{text}')
        return said

    def start(self, *nodes):
        """Returns whether they became healthy."""
        for node in nodes:
            spawn(f"emberfs node --config {self.config(node)}", f"node{node}")
        return eventually(lambda: all(os.path.ismount(self.mount(n)) and self.is_healthy(n) for n in nodes), 30)


def start_etcd(program, scheme, options="", client=""):
    url, peer = f"{scheme}://127.0.0.1:2379", "http://127.0.0.1:2380"
    process = spawn(
        f"{program} --data-dir etcd --listen-client-urls {url} --advertise-client-urls {url} {options} "
        f"--listen-peer-urls {peer} --initial-advertise-peer-urls {peer} --initial-cluster default={peer}",
        "etcd",
    )
    until("etcd", lambda: run(f"etcdctl --endpoints {url} {client} get x", limit=5)[0] == 0, 20)
    return process
