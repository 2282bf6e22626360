#!/usr/bin/env python3
"""A lock file must not give `EBUSY` once its maker's ordinary exit has been seen.

A child on node 2 makes a lock file, and exits. Its parent reaps it, and removes the name through node 1, the primary.
The child has the library, unless VARIANT is `mount`.
Right: success or `ENOENT`, in each of 300 turns. In the control the parent waits 50 ms first.
"""

import errno
import os
import time

import rig


def case():
    cluster = rig.Dev()
    cluster.volume("v")
    directory, busy = os.open(f"{cluster.mount(1)}/v", os.O_RDONLY), 0
    environment = {} if rig.VARIANT == "mount" else rig.LIBRARY
    for turn in range(300):
        name = f"dovecot{turn}.log.newlock"
        os.waitpid(os.posix_spawnp("touch", ["touch", f"{cluster.mount(2)}/v/{name}"], environment), 0)
        if rig.CONTROL:
            time.sleep(0.05)
        try:
            os.unlink(name, dir_fd=directory)
        except OSError as error:
            busy += error.errno == errno.EBUSY
    return not busy, f"{busy} of 300 lock files gave EBUSY after their maker's exit"


rig.main(case)
