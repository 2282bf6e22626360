#!/usr/bin/env python3
"""A program in `fail_stop` has once made a file through the library, and has synced and closed it. Its node is restarted.

Right: it lives, since such programs are killed only "if they have a file or their working directory on the mount".
`bare` runs on the bare mount. In the control it has only read a file.
"""

import os
import sys
import time

import rig


def case():
    rig.must(f"cp {os.path.realpath(sys.executable)} worker")
    os.environ["PYTHONHOME"], sys.executable = sys.base_prefix, f"{rig.WORK}/worker"
    cluster = rig.Dev(f"--fail-stop {sys.executable}")
    cluster.volume("v")
    here = cluster.mount(1) + "/v"
    rig.save(f"{here}/old", b"mail")
    worker = rig.Process({} if rig.VARIANT == "bare" else rig.LIBRARY)
    how = f"'{here}/old', os.O_RDONLY" if rig.CONTROL else f"'{here}/new', os.O_WRONLY | os.O_CREAT"
    worker.must(f"[fd := os.open({how}), os.fsync(fd), os.close(fd)]")
    time.sleep(0.5)
    cluster.allow_reloads(1)  # This stops the whole node, and starts it again.
    time.sleep(0.5)
    code = worker.child.poll()
    return code is None, f"the program {'lives' if code is None else f'has ended with {code}'}"


rig.main(case)
