#!/usr/bin/env python3
"""No fault. A process that still has release 0.4's library (EMBERFS_OLD) changes names through an open directory, on a new node.

Before that, another machine takes the search right from its parent. With VARIANT `moving`, which needs luck, it keeps renaming the directory.
Right: `mkdirat` and `unlinkat` work, since they need no path to the directory. The control has the new library.
With VARIANT `reloaded`, release 0.4 serves the opens, and the node is then reloaded with the new program.
"""
import collections
import os
import shutil
import time

import rig


def case():
    old = os.environ.get("EMBERFS_OLD", "") + "/libemberfs_preload.so"
    rig.need(os.path.exists(old), "set EMBERFS_OLD to the build of release 0.4")
    new = shutil.which("emberfs")
    if rig.VARIANT == "reloaded":
        rig.must(f"mkdir old && cp {os.path.dirname(old)}/emberfs* old")
        os.environ["PATH"] = f"{rig.WORK}/old:{os.environ['PATH']}"
    (cluster := rig.Dev("" if rig.VARIANT == "reloaded" else "--unfinalized")).volume("v")
    if rig.VARIANT == "reloaded":
        cluster.allow_reloads(2)
    near, far = (f"{cluster.mount(node)}/v/up" for node in (2, 3))
    rig.must(f"mkdir -p {far}/d0 && chown 1000 {far}/d0")
    job = rig.Process(rig.LIBRARY if rig.CONTROL else {"LD_PRELOAD": old})
    job.must("(os.setgid(1000), os.setuid(1000))")
    fds = job.must(f"[os.open('{near}/d0', os.O_DIRECTORY) for _ in range(200)]")
    if rig.VARIANT == "reloaded":
        rig.must(f"cp {new} old/next && mv old/next old/emberfs")
        cluster.reload(2)
    if rig.VARIANT != "moving":
        os.chmod(far, 0o700)
    else:
        rig.Process().begin(f"[os.rename(f'{far}/d{{n}}', f'{far}/d{{n + 1}}') for n in range(20000)] and 0")
        time.sleep(0.3)
    answers = collections.Counter(job.ask(f"os.mkdir('x', dir_fd={fd}) or os.rmdir('x', dir_fd={fd})") for fd in fds)
    return list(answers) == [None], f"the answers were {dict(answers)}"


rig.main(case)
