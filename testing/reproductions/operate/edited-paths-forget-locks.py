#!/usr/bin/env python3
"""A daemon that crashes after `runtime_dir` or `data_dir` was edited for a later restart forgets its locks, and fences nobody.

With `control` as a third argument, the configuration is not edited.
"""
import fcntl
import os
import signal
import sys
import time

from operated import Etcd, Operated, check
from rig import must, save


def case():
    cluster = Operated(Etcd())
    cluster.start()
    cluster.wait_healthy()
    save("m1/counter", b"0")
    first = os.open("m2/counter", os.O_RDWR)
    fcntl.flock(first, fcntl.LOCK_EX)
    seen = int(os.pread(first, 9, 0))
    if "control" not in sys.argv[3:]:
        must(f"sed -i 's|/run2\"|/run2-new\"|' {cluster.config(2)}")
    os.kill(cluster.daemon(2), signal.SIGKILL)
    time.sleep(1)
    cluster.wait_healthy()
    must("flock m1/counter dd if=<(printf 5) of=m1/counter conv=notrunc,fsync")
    try:
        os.pwrite(first, b"%d" % (seen + 1), 0)
        os.fsync(first)
    except OSError as error:
        print("The first holder is fenced:", error)
        return []
    return [f"the lock had two holders, and the second's fsynced 5 is now {must('cat m3/counter')}; nobody got an error"]


check(case)
