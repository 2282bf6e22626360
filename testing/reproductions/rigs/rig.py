"""What the cases of several areas share.

A case runs in mount, network and pid namespaces of its own, on a tmpfs over WORK unless it asks for the disk. So it
can reach only its own servers, and its processes, mounts and files end with it. Set VERBOSE=1 to see every command.
"""

import ast
import ctypes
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
from collections.abc import Callable
from pathlib import Path
from typing import Any

LIMIT_S = 175
POLL_S = 0.05
HERE = Path(__file__).resolve().parent
PROJECT = HERE.parents[2]
CONTROL = "--control" in sys.argv
WORDS = [word for word in sys.argv[1:] if word != "--control"]
if len(WORDS) < 2:
    print(f"usage: {sys.argv[0]} BINARIES WORK [VARIANT] [--control]")
    sys.exit(2)
BINARIES, WORK = map(os.path.abspath, WORDS[:2])
VARIANT = "".join(WORDS[2:])
EMBERFS = f"{WORK}/bin/emberfs"
LIBRARY = {"LD_PRELOAD": f"{WORK}/bin/libemberfs_preload.so"}


class SetupFailed(Exception):
    pass


class Missed(SetupFailed):
    """The product did nothing wrong, but the case lost a race, so that its fault came too early or too late."""


def main(case, tools="", limit=None, poll=POLL_S, on_disk=False):
    """Runs case(), which returns whether the product is right, and the figure that says so.

    `poll` is the pause between a wait's attempts. With `on_disk` WORK is not a tmpfs, so nodes flush, and wait for reads.
    """
    global POLL_S
    if not os.environ.get("IN_RIG"):
        sys.exit(enter_namespaces(tools, limit or LIMIT_S, on_disk))
    POLL_S = poll
    try:
        furnish(on_disk)
        is_right, figure = case()
        code = 10 if is_right else 11
    except Exception as error:
        traceback.print_exc()
        for log in glob.glob(f"{WORK}/*.log") + glob.glob(f"{WORK}/dev/node/*/log"):
            print(f"--- {log}", *Path(log).read_text(errors="replace").splitlines()[-6:], sep="\n")
        code, figure = 12 if isinstance(error, Missed) else 2, "no set-up: " + " ".join(str(error).split())[:300]
    print(figure, flush=True)
    if on_disk:
        for mount in glob.glob(f"{WORK}/dev/mnt/[0-9]*"):  # Closing a file on a hung mount would wait for ever.
            ctypes.CDLL(None).umount2(mount.encode(), 3)  # MNT_FORCE | MNT_DETACH
    os._exit(code)


def check(case: Callable[[], str | list[str] | None], **options: Any) -> None:
    """As `main`, for a case that returns what went wrong: a complaint, a list of them, or nothing."""

    def judged() -> tuple[bool, str]:
        found = case() or []
        complaints = [found] if isinstance(found, str) else found
        return not complaints, "\n".join(f"BUG: {it}" for it in complaints) or "ok"

    main(judged, **options)


def enter_namespaces(tools, limit, on_disk):
    missing = [tool for tool in f"unshare ip {BINARIES}/emberfs {tools}".split() if not shutil.which(tool)]
    if missing or os.geteuid():
        print("no set-up: this needs", ", ".join(missing) or "root")
        return 2
    is_new = not os.path.exists(WORK)
    if on_disk and not is_new:
        print(f"no set-up: {WORK} must not exist yet")
        return 2
    try:
        os.makedirs(WORK, exist_ok=True)
        code = subprocess.call(
            ["unshare", "-mnpf", "--kill-child", "--mount-proc", sys.executable, "-Bu", *sys.argv],
            env=os.environ | {"IN_RIG": "1"},
            timeout=limit,
        )
    except (OSError, subprocess.TimeoutExpired) as error:
        print("no set-up:", error if isinstance(error, OSError) else f"not finished in {limit} s")
        code = 2
    if on_disk:
        shutil.rmtree(WORK, ignore_errors=True)
    elif is_new and os.path.isdir(WORK):
        os.rmdir(WORK)
    return {10: 0, 11: 1, 12: 3}.get(code, 2)  # So a crash of Python or of unshare is never taken for a verdict.


def furnish(on_disk):
    os.umask(0o022)
    os.chdir(BINARIES)
    cover = "true" if on_disk else f"mount -t tmpfs -o size=14g,mode=755 work {WORK}"
    must(
        f"ip link set lo up && mount -t tmpfs shm /dev/shm && mkdir -p {WORK} && "
        f"{cover} && mkdir {WORK}/bin && mount -c --bind . {WORK}/bin"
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


def say(line: str, limit: float = 60) -> tuple[int, str]:
    return run(line, limit=limit, show=True)


def emberfs(*words: object, limit: float = 30) -> subprocess.CompletedProcess[str]:
    """Runs the command without a shell, and keeps its two outputs apart."""
    return subprocess.run([EMBERFS, *map(str, words)], capture_output=True, text=True, timeout=limit)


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


def fork(work: Callable[..., int | None], *arguments: object) -> int:
    """Runs the function in a child process. Its result is the exit status, and an OSError gives its number."""
    sys.stdout.flush()
    if not (pid := os.fork()):
        try:
            os._exit(work(*arguments) or 0)
        except OSError as error:
            os._exit(error.errno)
        finally:
            traceback.print_exc()
            os._exit(255)
    return pid


def exit_status(pid: int, limit: float) -> int | None:
    """Waits for a child of `fork`. Returns None if it is still running."""
    ended = first_result(lambda: (it := os.waitpid(pid, os.WNOHANG))[0] and it, limit)
    return os.waitstatus_to_exitcode(ended[1]) if ended else None


def first_result(attempt: Callable[[], Any], limit: float) -> Any:
    """Repeats the attempt until its result is true, or the time is up, and returns the last result."""
    end = time.monotonic() + limit
    while not (result := attempt()) and time.monotonic() <= end:
        time.sleep(POLL_S)
    return result


def eventually(test, limit):
    return bool(first_result(test, limit))


def seconds_until(test: Callable[[], Any], limit: float) -> float | None:
    began = time.monotonic()
    return round(time.monotonic() - began, 1) if eventually(test, limit) else None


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


def connect_library(volume: str) -> None:
    """Gives this process a channel and an exit guard for a volume. Its changes there can then return before their commit."""
    library = subprocess.check_output([EMBERFS, "exec", "printenv", "LD_PRELOAD"], text=True).strip()
    ctypes.CDLL(library).unlink(os.path.abspath(volume + "/no such file").encode())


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

    dir = f"{WORK}/dev"

    def __init__(self, options="", journal_mb=64, cache_mb=128, env=None):
        """A size of None leaves the default."""
        sizes = " ".join(f"--{name}-mb {mb}" for name, mb in [("journal", journal_mb), ("cache", cache_mb)] if mb)
        self.process = process = spawn(f"emberfs dev --dir {self.dir} {sizes} {options}", "dev", env)
        until("the cluster", lambda: process.poll() is not None or re.search(b"(?m)^ready", contents("dev.log")))
        need(process.poll() is None, "`emberfs dev` has ended")
        until("a healthy cluster", lambda: self.is_healthy(1, "--cluster"))

    def mount(self, node):
        return f"{WORK}/dev/mnt/{node}"

    def fault(self, words):
        must(f"emberfs dev {words} --dir {WORK}/dev")

    def config(self, node):
        return Path(f"{WORK}/dev/node/{node}/config.toml")

    def stop(self) -> None:
        self.process.terminate()
        self.process.wait()
        os.remove(f"{WORK}/dev.log")

    def remove(self) -> None:
        """Makes room for another cluster."""
        self.stop()
        shutil.rmtree(self.dir, ignore_errors=True)

    def daemon_pid(self, node: int) -> int:
        return int(Path(f"{self.dir}/node/{node}/pid").read_text())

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

    def allow_reloads(self, node, env=None):
        """Starts the node again with `restart = true`, which is the default outside `emberfs dev`."""
        os.kill(self.pids(node)["supervisor"], signal.SIGTERM)
        until("the node to stop", lambda: not self.pids(node))
        self.config(node).write_text(self.config(node).read_text().replace("restart = false", "restart = true"))
        spawn(f"emberfs node --config {self.config(node)}", f"node{node}", env)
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


def start_etcd(program, scheme, options="", client="", host="127.0.0.1"):
    url, peer = f"{scheme}://{host}:2379", "http://127.0.0.1:2380"
    process = spawn(
        f"{program} --data-dir etcd --listen-client-urls {url} --advertise-client-urls {url} {options} "
        f"--listen-peer-urls {peer} --initial-advertise-peer-urls {peer} --initial-cluster default={peer}",
        "etcd",
    )
    until("etcd", lambda: run(f"etcdctl --endpoints {url} {client} get x", limit=5)[0] == 0, 20)
    return process
