#!/usr/bin/env python3
"""After a crowd has lost its locks, a process that held none must be served.

On node 2, 600 processes each open the index themselves and take a shared flock. 30 bystanders have it open without a lock.
The daemon of node 2 is killed once. When the cluster is healthy again, each holder makes one call, and each bystander
saves a new file. Right is: no bystander gets an error, or waits over 5 s. In the control the daemon is not killed.
"""

import errno
import fcntl
import os
import signal
import time

import rig
from machines import Machines


def member(directory, holds, report):
    ready, tell = os.pipe()
    if not (pid := os.fork()):
        try:
            fd = os.open(f"{directory}/index", os.O_RDWR)
            holds and fcntl.flock(fd, fcntl.LOCK_SH)
            os.write(tell, b"x"), signal.sigwait([signal.SIGUSR1])
            began, outcome = time.monotonic(), "ok"
            try:
                os.stat(f"{directory}/index") if holds else os.close(os.open(f"{directory}/{os.getpid()}", os.O_CREAT))
            except OSError as error:
                outcome = errno.errorcode[error.errno]
            holds or os.write(report, f"{outcome} {time.monotonic() - began}\n".encode())
            time.sleep(100)
        finally:
            os._exit(0)
    os.close(tell)
    rig.need(os.read(ready, 1), "a lock failed")
    os.close(ready)
    return pid


def case():
    m = Machines()
    m.volume("v")
    here, report = f"{m.mount(2)}/v", os.open("report", os.O_WRONLY | os.O_CREAT | os.O_APPEND)
    rig.save(f"{here}/index", b"index")
    signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1])
    crowd = [member(here, holds, report) for holds in [True] * int(rig.VARIANT or 600) + [False] * 30]
    if not rig.CONTROL:
        m.crash_daemon(2)
    time.sleep(6)
    rig.until("a healthy cluster", lambda: m.is_healthy(2, "--cluster"))
    for pid in crowd:
        os.kill(pid, signal.SIGUSR1)

    def outcomes():
        return [line.split() for line in open("report")]

    rig.eventually(lambda: len(outcomes()) == 30, 60)
    good, longest = sum(it == "ok" for it, _ in outcomes()), max([float(it) for _, it in outcomes()], default=60)
    began = time.monotonic()
    rig.eventually(lambda: rig.run(f"touch {here}/new")[0] == 0, 60)
    return good == 30 and longest <= 5, (
        f"{30 - good} of 30 bystanders failed {sorted({it for it, _ in outcomes()} - {'ok'})}, the longest call took {longest:.1f} s, "
        f"and a new process was served after another {time.monotonic() - began:.1f} s"
    )


rig.main(case, "etcd etcdctl nsenter")
