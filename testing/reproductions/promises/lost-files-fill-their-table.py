#!/usr/bin/python3 -B
"""After a node is lost together with the primary, removing 65,536 of its old files makes every fsync of its other files fail, for ever.

With `control` as a third argument, only 1,000 are removed."""
import errno
import os
import sys
import time

from rig import emberfs, exit_status, fork
from small import Small, check

FILES, WORKERS = 1 << 16, 32


def in_parallel(work):
    began = time.time()
    assert all(exit_status(it, 200) == 0 for it in [fork(work, worker) for worker in range(WORKERS)])
    print(work.__name__, "took", round(time.time() - began, 1), "s", flush=True)


def sync(path):
    file = os.open(path, os.O_RDWR)
    try:
        return os.fsync(file) or "ok"
    except OSError as error:
        return errno.errorcode[error.errno]
    finally:
        os.close(file)


def case():
    count = 1000 if "control" in sys.argv[3:] else FILES
    cluster = Small("--nodes 5 --engine-threads 1")
    at = lambda node, name="": f"{cluster.mount(node)}/v/{name}"
    said = emberfs("volume", "create", at(2), "--primary", 5, "--replicas", "2,3")
    assert not said.returncode, said.stderr

    def deliver(worker):
        for number in range(worker, count, WORKERS):
            os.mknod(at(4, f"{worker}/{number}"))

    def expunge(worker):
        for number in range(worker, count, WORKERS):
            os.unlink(at(2, f"{worker}/{number}"))

    [os.mkdir(at(4, worker)) for worker in range(WORKERS)]
    in_parallel(deliver)
    with open(at(4, "kept"), "w") as file:
        file.write("mail"), file.flush(), os.fsync(file.fileno())
    with open(at(4, "busy"), "ab", 0) as file:  # This keeps the node's session.
        file.write(b"x"), os.fsync(file.fileno())
    cluster.fault("kill 4"), cluster.fault("kill 5")
    time.sleep(8)
    in_parallel(expunge)
    answers = [time.sleep(0.5) or sync(at(node, "kept")) for node in (1, 2) for _ in range(5)]
    print("five fsyncs on each of two nodes:", *answers)
    return answers.count("EIO") > 2 and "the fsyncs of a file that has lost nothing go on failing"


check(case)
