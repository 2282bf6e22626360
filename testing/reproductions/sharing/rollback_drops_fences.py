#!/usr/bin/env python3
"""A rollback to release 0.4 (EMBERFS_OLD) must not lift the fences that found the recovery table full.

Five processes hold locks and have all the files open that the node allows. Their daemon crashes, and a write to each file fails.
The node is rolled back, and a child writes through the descriptor that failed last. Then the new release is put back.
Right: that write fails, and the node serves again. The control has no rollback.
"""

import os
import signal
import time

import rig

HOG = """
files = []
def open_all(path):
    for _ in range(16000): files.append(os.open(path, os.O_RDWR))
def write_all():
    for file in files:
        try: os.write(file, b'x')
        except OSError: pass
"""


def case():
    old = os.environ.get("EMBERFS_OLD", "") + "/emberfs"
    rig.need(os.path.exists(old), "set EMBERFS_OLD to the build of release 0.4")
    cluster = rig.Dev("--unfinalized")
    cluster.allow_reloads(1)
    cluster.volume("v")
    here, hogs = cluster.mount(1) + "/v", [rig.Process() for _ in range(5)]
    for hog in hogs:
        hog.must(f"fcntl.lockf(os.open('{here}/file', os.O_RDWR | os.O_CREAT), fcntl.LOCK_SH)")
    answers = [hog.ask(f"exec({HOG!r}, globals()), open_all('{here}/file')", 60) for hog in hogs]
    rig.need("ENFILE" in answers, f"the table has not filled: {answers}")
    os.kill(cluster.pids(1)["daemon"], signal.SIGKILL)
    rig.until("the volume", lambda: rig.run(f"mkdir -p {here}/back")[0] == 0)
    for hog in hogs:
        hog.ask("write_all()", 60)
    rig.CONTROL or rig.must(f"mount --bind {old} bin/emberfs")
    os.kill(cluster.pids(1)["daemon"], signal.SIGTERM), time.sleep(8)
    last = hogs[answers.index("ENFILE")]
    child = last.ask("os.waitpid(os.fork() or os.dup2(files[-1], 1) and os.execlp('echo', 'echo', 'stale'), 0)[1]", 90)
    rig.CONTROL or rig.must("umount -l bin/emberfs")
    rig.until("the volume", lambda: rig.run(f"mkdir -p {here}/again")[0] == 0)
    found = rig.contents(f"{cluster.mount(2)}/v/file")
    return found == b"", f"the child ended with {child}, and the file has {found}"


rig.main(case)
