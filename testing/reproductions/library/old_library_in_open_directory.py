#!/usr/bin/env python3
"""No fault. A process that still has release 0.4's library (EMBERFS_OLD) changes names through an open directory, on a new node.

Before that, another machine takes the search right from its parent. With VARIANT `moving`, which needs luck, it keeps renaming the directory.
Right: `mkdirat` and `unlinkat` work, since they need no path to the directory. The control has the new library.
"""
import collections
import os
import time

import rig


def case():
    old = os.environ.get("EMBERFS_OLD", "") + "/libemberfs_preload.so"
    rig.need(os.path.exists(old), "set EMBERFS_OLD to the build of release 0.4")
    (cluster := rig.Dev("--unfinalized")).volume("v")
    near, far = (f"{cluster.mount(node)}/v/up" for node in (2, 3))
    rig.must(f"mkdir -p {far}/d0 && chown 1000 {far}/d0")
    job = rig.Process(rig.LIBRARY if rig.CONTROL else {"LD_PRELOAD": old})
    job.must("(os.setgid(1000), os.setuid(1000))")
    fds = job.must(f"[os.open('{near}/d0', os.O_DIRECTORY) for _ in range(200)]")
    if rig.VARIANT != "moving":
        os.chmod(far, 0o700)
    else:
        rig.Process().begin(f"[os.rename(f'{far}/d{{n}}', f'{far}/d{{n + 1}}') for n in range(20000)] and 0")
        time.sleep(0.3)
    answers = collections.Counter(job.ask(f"os.mkdir('x', dir_fd={fd}) or os.rmdir('x', dir_fd={fd})") for fd in fds)
    return list(answers) == [None], f"the answers were {dict(answers)}"


rig.main(case)
