#!/usr/bin/env python3
"""A holder starts a worker under its lock. The lock passes on, and the next holder writes and syncs a file. The worker then writes to that.

`reaper`: the worker is an orphan, and the first process of its pid namespace, which adopts it, has once had a lock.
`stop`: the holder is a shell that has had `flock 9` take the lock, and ends while its node is stopped. The worker is an orphan.
`shortage`: the daemon has no free descriptor when the worker makes its first call.
`forged`: a stranger takes the worker's id for its own mark, and makes a call from 63 processes further down.
`restricted`: the node lacks CAP_DAC_OVERRIDE and CAP_SYS_RESOURCE. The holder is a user's shell, and the worker an orphan under `setsid`.
`restricted-session`: the same without `setsid`. The orphan is in the session of the process that adopts it.
`reset`: the worker is an orphan in its holder's session, and resets its limits and its `coredump_filter`.

Right: the worker's write fails, and the next holder's data stays. The control has a cut, and leaves out what the variant adds.
"""

import ctypes
import os
import resource
import shlex
import signal
import subprocess
import sys
import time
from pathlib import Path

import rig

PR_CAPBSET_DROP, CAP_DAC_OVERRIDE, CAP_SYS_RESOURCE = 24, 1, 24
HOLDER = """if True:
    import fcntl, os, subprocess, sys, time
    home, work, trigger = sys.argv[1:]
    def lock(name): fcntl.lockf(fd := os.open(f"{home}/{name}", os.O_RDWR | os.O_CREAT), fcntl.LOCK_EX); return fd
    os.close(lock("other") if trigger else os.open(f"{home}/other", os.O_CREAT))
    if os.getpid() == 1 and os.fork():
        time.sleep(999)
    lock("lock"), time.sleep(0.1)
    subprocess.call(["sh", "-c", 'sh -c "$0" & [ $1 = 1 ] || wait', work, str(os.getppid())])
    time.sleep(999)"""
SHELL = 'exec 9>"$1/lock"; flock 9; sleep 0.1; (sh -c "$2" &) 9>&-; read _'
RESET = "prlimit --pid $$ --locks=unlimited --rss=unlimited; echo 0x33 >/proc/$$/coredump_filter; "
STRANGER = """if True:
    import os, resource, sys, time
    RLIMIT_LOCKS, (mount, pid) = 10, sys.argv[1:]
    mark = 1 << 62 | os.fstat(os.pidfd_open(int(pid))).st_ino << 22 | int(pid)
    resource.setrlimit(RLIMIT_LOCKS, (mark, resource.RLIM_INFINITY))
    for _ in range(63):
        if os.fork():
            os.wait(), os._exit(0)
    os.stat(mount), print(flush=True), time.sleep(999)"""


def step(order, answer):
    Path(order).touch()
    rig.until("the worker", Path(answer).exists)


def case():
    cluster, variant = rig.Dev(), rig.VARIANT
    trigger = None if rig.CONTROL else variant
    if trigger and trigger.startswith("restricted"):
        dropped = [ctypes.CDLL(None).prctl(PR_CAPBSET_DROP, it, 0, 0, 0) for it in (CAP_DAC_OVERRIDE, CAP_SYS_RESOURCE)]
        rig.need(not any(dropped), "cannot drop a capability")
    cluster.allow_reloads(1)
    cluster.volume("v", primary=2, replicas="1,3")
    near, far, rival = cluster.mount(1) + "/v", cluster.mount(2) + "/v", rig.Process()
    how = "flock" if variant.startswith(("stop", "restricted")) else "lockf"

    def take_lock():
        return not rig.failed(rival.ask(f"fcntl.{how}(os.open('{far}/lock', os.O_RDWR), fcntl.LOCK_EX | fcntl.LOCK_NB)"))

    call = f"until [ -e call ]; do sleep 0.05; done; test -e {near}/data; touch called; " * (variant == "shortage")
    work = f"echo $$ >id; mv id pid; {call}until [ -e go ]; do sleep 0.1; done; echo stale >{near}/data; touch done"
    if variant == "reset":
        work = f"({shlex.join(['sh', '-c', RESET * bool(trigger) + work])} &)"
    command = [sys.executable, "-c", HOLDER, near, work, "yes" * (trigger == "reaper")]
    if variant == "stop":
        command = ["bash", "-c", SHELL, "holder", near, work]
    elif variant.startswith("restricted"):
        os.chmod(".", 0o777), os.umask(0)
        user = ["setpriv", "--reuid=5000", "--regid=5000", "--clear-groups"]
        shell = SHELL.replace("(sh", "(setsid sh") if variant == "restricted" else SHELL
        command = [*user, "bash", "-c", shell, "holder", near, work]
    command = ["unshare", "-pf", "--mount-proc"] * (variant == "reaper") + command
    holder = subprocess.Popen(command, stdin=subprocess.PIPE, stderr=subprocess.DEVNULL, start_new_session=variant == "reset")
    rig.until("the worker", Path("pid").exists)
    rig.need(not take_lock(), "the lock excludes nobody")

    if trigger == "forged":
        command = [sys.executable, "-c", STRANGER, near, Path("pid").read_text()]
        stranger = subprocess.Popen(command, stdout=subprocess.PIPE)
        rig.need(stranger.stdout.readline(), "the stranger has failed")
    elif variant == "shortage":
        daemon = cluster.pids(1)["daemon"]
        limits, used = resource.prlimit(daemon, resource.RLIMIT_NOFILE), set(map(int, os.listdir(f"/proc/{daemon}/fd")))
        # The one descriptor that is left goes to the worker's pidfd.
        fewest = min(set(range(len(used) + 1)) - used) + 1
        trigger and resource.prlimit(daemon, resource.RLIMIT_NOFILE, (fewest, limits[1]))
        step("call", "called")
        rig.need_hit(cluster.pids(1).get("daemon") == daemon, "the shortage has ended the daemon")
        resource.prlimit(daemon, resource.RLIMIT_NOFILE, limits)
    time.sleep(1)

    if trigger == "stop":
        os.kill(cluster.pids(1)["supervisor"], signal.SIGTERM)
        rig.until("the node to stop", lambda: not cluster.pids(1))
    else:
        cluster.fault("cut 1")
    rig.until("the lock to pass on", take_lock)
    rig.save(f"{far}/data", b"next\n")
    if trigger == "stop":
        holder.terminate(), holder.wait()
        rig.spawn(f"emberfs node --config {cluster.config(1)}", "node1")
    else:
        cluster.fault("heal 1")
    rig.until("a healthy cluster", lambda: cluster.is_healthy(1, "--cluster") and rig.serves(near))
    step("go", "done")
    found = rig.contents(f"{far}/data")
    return found == b"next\n", f"the next holder's file has {found}"


rig.main(case, "flock unshare setpriv setsid prlimit")
