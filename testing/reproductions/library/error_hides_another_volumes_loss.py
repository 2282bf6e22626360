#!/usr/bin/env python3
"""A job under the library writes to two volumes of one shard, on a node that is cut off. Both writes are lost.

When the node is back, the job's `fsync` in one of the volumes fails. It ignores that, and exits with 0.

Right: it is killed, since nothing has told it of the other volume's loss.
In the control its `fsync` fails in both volumes, and it keeps its status.
"""

import subprocess
import sys
import time

import rig

SHARDS = 9
JOB = """if True:
    import contextlib, os, sys
    files = [os.open(f"{it}/file", os.O_WRONLY | os.O_CREAT) for it in sys.argv[2:]]
    [os.fsync(it) for it in files]
    print(flush=True), input()
    [os.write(it, b"new") for it in files]
    print(flush=True), input()
    for it in files[: int(sys.argv[1])]:
        with contextlib.suppress(OSError):
            os.fsync(it)
            sys.exit(3)"""


def shard_of(volume):
    """As `ShardId::of`."""
    return 1 + (volume * 0x9E3779B9 % 2**32 * (SHARDS - 1) >> 32)


def case():
    cluster = rig.Dev()
    names = [f"v{it}" for it in range(SHARDS)]
    cluster.volume(*names)
    by_shard = {}
    for name in names:
        by_shard.setdefault(shard_of(cluster.locate(1, name)["volume"]), []).append(name)
    pair = max(by_shard.values(), key=len)[:2]
    near, far = ([f"{cluster.mount(node)}/{it}" for it in pair] for node in (1, 2))
    command = ["emberfs", "exec", sys.executable, "-c", JOB, "2" if rig.CONTROL else "1", *near]
    job = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
    rig.need(job.stdout.readline(), "the job did not start")
    time.sleep(5)  # A new volume's writes wait for their commit at first.
    cluster.fault("cut 1")
    job.stdin.write(b"\n")
    rig.need_hit(bool(job.stdout.readline()), "a write has failed")
    rig.until("a takeover", lambda: all(map(rig.serves, far)))
    cluster.fault("heal 1")
    rig.until("a healthy cluster", lambda: cluster.is_healthy(1, "--cluster") and all(map(rig.serves, near)))
    rig.need_hit(all(rig.contents(f"{it}/file") == b"" for it in far), "a write has survived")
    job.stdin.write(b"\n")
    status = job.wait(30)
    return status == (0 if rig.CONTROL else -9), f"its status is {status}"


rig.main(case)
