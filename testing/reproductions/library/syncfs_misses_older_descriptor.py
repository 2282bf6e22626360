#!/usr/bin/env python3
"""`syncfs` through a descriptor that is older than a loss succeeds, if its process has opened the file again.

A manager opens a directory. A worker's logged write there is lost in a crash of the daemon, and the worker exits.
A stranger's `syncfs` takes the first error. The manager opens the directory once more, as for a listing, and calls
`syncfs` on its first descriptor.
Right: "each process's first through a descriptor that is older than the loss" fails. Control: no second open.
"""

import time

import rig

SYNCFS = "__import__('ctypes').CDLL(None).syncfs"


def case():
    cluster = rig.Dev()
    cluster.volume("v")
    here = cluster.mount(1) + "/v"
    manager, worker, stranger = (rig.Process(rig.LIBRARY) for _ in range(3))
    opening = f"os.open('{here}', os.O_RDONLY)"
    old, fd = manager.must(opening), worker.must(f"os.open('{here}/file', os.O_CREAT | os.O_RDWR)")
    for _ in range(10):
        worker.must(f"os.pwrite({fd}, b'old', 0), os.fsync({fd})"), time.sleep(0.1)
    cluster.fault("pause 1")
    worker.must(f"os.pwrite({fd}, b'new', 0)")
    cluster.fault("kill 1"), cluster.fault("start 1")
    worker.child.kill(), worker.child.wait()
    rig.until("the volume", lambda: rig.serves(here))
    rig.need(rig.contents(f"{here}/file") == b"old", "no write was lost")
    rig.need(stranger.must(f"{SYNCFS}({opening})") == -1, "the first syncfs succeeded")
    if not rig.CONTROL:
        manager.must(opening)
    code = manager.must(f"{SYNCFS}({old})")
    return code == -1, f"syncfs through the older descriptor returned {code}"


rig.main(case)
