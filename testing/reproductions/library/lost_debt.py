#!/usr/bin/env python3
"""Jobs under `emberfs exec --defer` each link, rename or close on a node that is cut off, and then tell in some way.

  doubt   They tell while the node is cut off. (the default)
  lost    They tell after a takeover, once the node is back.
  daemon  They tell while the node's daemon is down.
  node    They tell after all of the node's processes have been killed.
  reload  Nothing is lost, but the daemon is replaced before they tell.
  guest   As `doubt`, on nodes that distrust their clocks. Some jobs only read, and are answered without a confirmation.

Right: each deferred call returns although nothing can be committed, and so do the calls that tell nobody. A job whose
call is lost is killed before it tells, and no other job is. A job with a thread defers nothing, nor does one that has
outlived its command. The jobs show their progress in shared memory, which the library cannot see. The control has no fault.
"""

import itertools
import os
import signal
import subprocess
import sys
import time
from pathlib import Path

import rig

JOB = """if True:
    import ctypes, fcntl, mmap, os, signal, socket, sys, threading
    libc = ctypes.CDLL(None)
    home, local, other, prepare, change, tell = sys.argv[1:]
    progress = mmap.mmap(os.open(f"{local}/progress", os.O_RDWR), 1)
    victim = f"{local}/victim"
    def reader(): return os.open(victim, os.O_RDONLY)
    fd = os.open(f"{home}/old", os.O_WRONLY | os.O_CREAT)
    os.write(fd, b"old"), os.fsync(fd)
    exec(prepare)
    for progress[0], step in enumerate([change, tell], 1):
        os.read(0, 1), exec(step)
    progress[0] = 3
    os._exit(0)"""
READY, CHANGED, TOLD = 1, 2, 3
CHANGES = {
    "rename": "os.rename(f'{home}/old', f'{home}/new')",
    "link": "os.link(f'{home}/old', f'{home}/new')",
    "close": "os.write(fd, b'new'), os.close(fd)",
}
if rig.VARIANT == "guest":
    CHANGES |= {"stat": "os.stat(f'{home}/old')", "fstat": "os.fstat(fd)", "listing": "os.listdir(home)"}
QUIET = "os.stat(victim), os.close(reader()), os.listdir(local), os.listdir(home), os.mkdir(f'{home}/quiet')"
OPEN_OTHER = "far = os.open(f'{other}/{os.getpid()}', os.O_WRONLY | os.O_CREAT); os.write(far, b'x'); os.fsync(far)"
# How each job prepares, and how it tells.
TELLINGS = {
    "write": ("", "os.write(1, b'told')"),
    "writev": ("", "os.writev(1, [b'told'])"),
    "syscall": ("", "libc.syscall({'x86_64': 1, 'aarch64': 64}[os.uname().machine], 1, b'told', 4)"),
    "printf": ("", "libc.printf(b'told%9000d', 1)"),
    "fflush": ("libc.puts(b'told')", "libc.fflush(None)"),
    "psignal": ("", "libc.psignal(1, b'told')"),
    "shm_unlink": ("", "libc.shm_unlink(b'/told')"),
    "msync": ("", "progress.flush()"),
    "send": ("a, b = socket.socketpair()", "a.send(b'told')"),
    "shutdown": ("a, b = socket.socketpair()", "a.shutdown(socket.SHUT_WR)"),
    "sendfile": ("it = reader()", "libc.sendfile(1, it, None, 4)"),
    "sendfile from the mount": ("it = os.open(f'{home}/old', 0)", "libc.sendfile(1, it, None, 3)"),
    "syncfs": ("it = os.open(home, 0)", "libc.syncfs(it)"),
    "close of a pipe": ("r, w = os.pipe()", "os.close(r)"),
    "close_range": ("r, w = os.pipe()", "libc.close_range(w, w, 0)"),
    "dup2": ("r, w = os.pipe()", "os.dup2(0, w)"),
    "local unlink": ("", "os.unlink(victim)"),
    "local rename": ("", "os.rename(victim, victim + '2')"),
    "local truncation": ("", "os.open(victim, os.O_WRONLY | os.O_TRUNC)"),
    "local fsync": ("it = reader()", "os.fsync(it)"),
    "local unlock": ("fcntl.flock(it := reader(), fcntl.LOCK_EX)", "fcntl.flock(it, fcntl.LOCK_UN)"),
    "close of a flock": ("fcntl.flock(it := reader(), fcntl.LOCK_EX)", "os.close(it)"),
    "close of a locked file": ("fcntl.lockf(reader(), fcntl.LOCK_SH); it = reader()", "os.close(it)"),
    "kill": ("", "os.kill(os.getppid(), 0)"),
    "fork": ("", "os.fork() or [os.write(1, b'told'), os._exit(0)]"),
    "posix_spawn": ("", "os.posix_spawn('/bin/echo', ['echo', 'told'], {})"),
    "exec": ("", "os.execv('/bin/echo', ['echo', 'told'])"),
    "thread": ("", "threading.Thread(target=int).start()"),
    "exit": ("", "libc.exit(0)"),
    "exit with 1": ("", "os._exit(1)"),
    "handler": ("libc.signal(signal.SIGUSR1, libc._exit)", "libc['raise'](signal.SIGUSR1)"),
    "other volume's write": (OPEN_OTHER, "os.pwrite(far, b'told', 0)"),
    "other volume's fsync": (OPEN_OTHER, "os.fsync(far)"),
    "other volume's unlock": (f"{OPEN_OTHER}; fcntl.lockf(far, fcntl.LOCK_EX)", "fcntl.lockf(far, fcntl.LOCK_UN)"),
    "other volume's close": (f"{OPEN_OTHER}; fcntl.flock(far, fcntl.LOCK_EX)", "os.close(far)"),
    "other volume's unlink": (OPEN_OTHER, "os.unlink(f'{other}/{os.getpid()}')"),
}
# The first and the last of these share a shard.
VOLUMES = [f"v{number}" for number in range(9)]
NUMBERS = itertools.count()


class Job:
    def __init__(self, top: str, other: str, prepare: str, change: str, tell: str, *launcher: str) -> None:
        number = next(NUMBERS)
        self.home, self.local, self.change = f"v0/{number}", Path(f"local{number}").absolute(), change
        os.mkdir(f"{top}/{self.home}")
        self.local.mkdir()
        (self.local / "progress").write_bytes(b"\0")
        (self.local / "victim").write_text("victim")
        self.only_reads = change not in ("rename", "link", "close")
        # Any close may release an `fcntl` lock.
        quiet = "" if "lockf(reader" in prepare or self.only_reads else QUIET
        steps = [prepare, f"{CHANGES[change]}, {quiet}", tell]
        job = [sys.executable, "-ESc", JOB, f"{top}/{self.home}", str(self.local), f"{top}/{other}", *steps]
        with open(self.local / "said", "w") as said, open(self.local / "log", "w") as log:
            command = ["emberfs", "exec", "--defer", *launcher, *job]
            self.child = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=said, stderr=log, bufsize=0)

    def progress(self) -> int:
        return (self.local / "progress").read_bytes()[0]

    def go(self) -> None:
        assert self.child.stdin
        if self.child.poll() != -signal.SIGKILL:
            self.child.stdin.write(b"g")

    def has_told(self) -> bool:
        is_untouched = rig.contents(self.local / "victim") == b"victim" and not rig.contents(self.local / "said")
        return self.child.wait(30) != -signal.SIGKILL or self.progress() == TOLD or not is_untouched

    def is_saved(self, top: str) -> bool:
        home = f"{top}/{self.home}"
        return rig.contents(f"{home}/old") == b"oldnew" if self.change == "close" else os.path.exists(f"{home}/new")


def case() -> tuple[bool, str]:
    cluster = rig.Dev(f"--clock-runs-through-pauses={str(rig.VARIANT != 'guest').lower()}")
    if rig.VARIANT == "reload":
        cluster.allow_reloads(1)
    cluster.volume(*VOLUMES)
    near, far, pids = cluster.mount(1), cluster.mount(2), cluster.pids(1).values()
    time.sleep(5)  # A new volume's writes wait for their commit at first.
    changes, jobs = itertools.cycle(CHANGES), {}
    for name, (prepare, tell) in TELLINGS.items():
        for other in (VOLUMES[1], VOLUMES[-1]) if "other" in name else VOLUMES[1:2]:
            # A guest defers nothing under a lock in another volume.
            if rig.VARIANT == "guest" and "other" in name and "LOCK_EX" in prepare:
                continue
            change = next(changes)
            jobs[f"{change}, {name}, {other}"] = Job(near, other, prepare, change, tell)
    waiters = {
        "threaded": Job(near, "v1", "threading.Thread(target=int).start()", "rename", ""),
        "left behind": Job(near, "v1", "", "rename", "", "setsid", "--fork"),
    }
    waiters["left behind"].child.wait()
    everyone = [*jobs.values(), *waiters.values()]
    rig.until("the jobs", lambda: all(job.progress() == READY for job in everyone))

    is_cut = not rig.CONTROL and rig.VARIANT != "reload"
    if is_cut:
        cluster.fault("cut 1")
    for job in everyone:
        job.go()
    rig.eventually(lambda: all(job.progress() == CHANGED for job in jobs.values()), 10)
    wrong = [f"{name} waited" for name, job in jobs.items() if job.progress() != CHANGED]
    wrong += [f"{name} did not wait" for name, job in waiters.items() if is_cut and job.progress() != READY]

    if rig.CONTROL:
        pass
    elif rig.VARIANT == "reload":
        cluster.reload(1)
    elif rig.VARIANT == "lost":
        rig.until("a takeover", lambda: rig.serves(f"{far}/v0"))
        cluster.fault("heal 1")
        rig.until("a healthy cluster", lambda: cluster.is_healthy(1, "--cluster") and rig.serves(f"{near}/v0"))
    elif rig.VARIANT == "daemon":
        cluster.fault("kill 1")
    elif rig.VARIANT == "node":
        for how, pid in itertools.product((signal.SIGSTOP, signal.SIGKILL), pids):
            os.kill(pid, how)
    for job in jobs.values():
        job.go()
    for job in jobs.values():
        job.child.wait(30)
    rig.until("the volume", lambda: rig.serves(f"{far}/v0"))
    rig.need(all(job.only_reads or job.is_saved(far) != is_cut for job in jobs.values()), "the wrong changes were lost")
    wrong += [f"{name} {'told' if is_cut else 'was killed'}" for name, job in jobs.items() if job.has_told() == is_cut]
    wrong += [f"{name} crashed" for name, job in jobs.items() if b"Traceback" in rig.contents(job.local / "log")]
    return not wrong, f"of {len(everyone)} jobs, these are wrong: {wrong}"


rig.main(case)
