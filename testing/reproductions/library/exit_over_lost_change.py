#!/usr/bin/env python3
"""Jobs under the library each make a change on a node that is cut off, and then end in one of several ways.

  doubt   They end while the node is cut off. (the default)
  lost    They end after a takeover, when the node is back and knows of the loss.
  daemon  They end while the node's daemon is down.
  node    They end after all of the node's processes have been killed.

Right: no job exits with 0 unless its change survives. A job keeps its own status if that is not 0, if its
changes were committed before the fault, or if its `fsync` has failed. The control has no fault.
"""

import os
import signal
import time

import rig

SETUP = "import ctypes; libc = ctypes.CDLL(None); libc.fopen.restype = ctypes.c_void_p"
WRITE, PUT = "os.pwrite(fd, b'new', 0)", "libc.fputs(b'new', stream)"
# Each job's change, and its end. It has its file open as `fd`, or as `stream`.
WRITERS = {
    "exit": (WRITE, "sys.exit(0)"),
    "status 256": (WRITE, "libc.exit(256)"),
    "_exit": (WRITE, "os._exit(0)"),
    "SYS_exit": (WRITE, "libc.syscall({'x86_64': 60, 'aarch64': 93}[os.uname().machine], 0)"),
    "quick_exit": (WRITE, "libc.quick_exit(0)"),
    "exec": (WRITE, "[libc.execl(b'/bin/true', b'true', None), os._exit(126)]"),
    "daemon": (WRITE, "os._exit(-libc.daemon(1, 1))"),
    "ignored close": (WRITE, "[libc.close(fd), libc.exit(0)]"),
    "flushed stream": (f"{PUT}, libc.fflush(stream)", "libc.exit(0)"),
    "buffered stream": (PUT, "libc.exit(0)"),
    "name": ("os.unlink(path)", "libc.exit(0)"),
}
# The same with the status that the job must keep.
OTHERS = {
    "failing": (WRITE, "libc.exit(75)", 75),
    "idle": ("None", "libc.exit(0)", 0),
    "told": (WRITE, "[libc.fsync(fd), libc.exit(0)]", 0),
}


def start(path: str) -> rig.Process:
    job = rig.Process(rig.LIBRARY)
    job.must(f"exec({SETUP!r}, globals()), (path := '{path}')")
    if "stream" in path:
        job.must("(fd := libc.fileno(stream := ctypes.c_void_p(libc.fopen(path.encode(), b'w'))))")
    else:
        job.must("(fd := os.open(path, os.O_WRONLY | os.O_CREAT))")
    return job


def case() -> tuple[bool, str]:
    cluster = rig.Dev("--clock-runs-through-pauses=true")
    cluster.volume("v")
    near, far, pids = cluster.mount(1) + "/v", cluster.mount(2) + "/v", cluster.pids(1).values()
    steps = WRITERS | {name: it[:2] for name, it in OTHERS.items()}
    for name in steps:
        os.mkdir(f"{near}/{name}")
    jobs = {name: start(f"{near}/{name}/file") for name in steps}
    time.sleep(5)  # A new volume's writes wait for their commit at first.
    for job in jobs.values():
        job.must("os.mkdir(path + '.old'), os.pwrite(fd, b'old', 0), os.fsync(fd)")
    if not rig.CONTROL:
        cluster.fault("cut 1")
    for name, job in jobs.items():
        job.must(f"[{steps[name][0]}]")

    if rig.CONTROL:
        pass
    elif rig.VARIANT == "lost":
        rig.until("a takeover", lambda: rig.serves(far))
        cluster.fault("heal 1")
        rig.until("a healthy cluster", lambda: cluster.is_healthy(1, "--cluster") and rig.serves(near))
    elif rig.VARIANT == "daemon":
        cluster.fault("kill 1")
    elif rig.VARIANT == "node":
        for how in signal.SIGSTOP, signal.SIGKILL:
            for pid in pids:
                os.kill(pid, how)
    began = time.monotonic()
    for name, job in jobs.items():
        job.begin(steps[name][1])
    statuses = {name: job.child.wait(30) for name, job in jobs.items()}
    took = time.monotonic() - began

    rig.until("the volume", lambda: rig.serves(far))
    lost = [name for name in WRITERS if rig.contents(f"{far}/{name}/file") == b"old"]
    wrong = [name for name in WRITERS if (statuses[name] == 0) == (name in lost)]
    wrong += [name for name, it in OTHERS.items() if statuses[name] != it[2]]
    # That job writes only as it exits, which in one variant is after the fault.
    is_hit = rig.CONTROL or set(WRITERS) - set(lost) <= {"buffered stream"}
    rig.need_hit(is_hit or bool(wrong), f"only these lost their changes: {lost}")
    return not wrong, f"wrong: {wrong}; the statuses after {took:.1f} s: {statuses}"


rig.main(case)
