#!/usr/bin/env python3
"""A job under `emberfs exec --defer` loses a write, and gets the error. Once the cluster is healthy it becomes
a program that saves a file and says so, and then `mv -v`.

Right: both succeed. Their libraries know nothing of the fence, which would fail the payment for a deferred close or rename.
The control runs without `--defer`.
"""

import subprocess
import sys
import time

import rig

JOB = """if True:
    import os, sys
    os.chdir(sys.argv[1])
    fd = os.open("log", os.O_WRONLY | os.O_CREAT)
    os.fsync(fd), os.write(1, b"\\n"), os.read(0, 1)
    os.write(fd, b"lost"), os.write(1, b"\\n"), os.read(0, 1)
    try: os.fsync(fd)
    except OSError: os.execv(sys.executable, [sys.executable, "-ESc", sys.argv[2]])
    sys.exit("nothing was lost")"""
SAVER = """if True:
    import os
    fd = os.open("saved", os.O_WRONLY | os.O_CREAT)
    os.write(fd, b"more"), os.close(fd), os.write(1, b"saved\\n")
    os.execvp("mv", ["mv", "-v", "old", "new"])"""


def case() -> tuple[bool, str]:
    cluster = rig.Dev("--clock-runs-through-pauses=true")
    cluster.volume("v")
    near, far = f"{cluster.mount(1)}/v", f"{cluster.mount(2)}/v"
    rig.save(f"{near}/old", b"mail")
    time.sleep(5)  # A new volume's changes wait for their commit at first.
    command = ["emberfs", "exec", *["--defer"] * (not rig.CONTROL), sys.executable, "-ESc", JOB, near, SAVER]
    job = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
    assert job.stdin and job.stdout and job.stdout.read(1)
    cluster.fault("cut 1")
    job.stdin.write(b"g")
    assert job.stdout.read(1)
    rig.until("a takeover", lambda: rig.serves(far))
    cluster.fault("heal 1")
    rig.until("a healthy cluster", lambda: cluster.is_healthy(1, "--cluster") and rig.serves(near))
    job.communicate(b"g", 30)
    assert job.returncode != 1, "the job failed by itself"
    files = [rig.contents(f"{far}/{name}") for name in ("saved", "new")]
    return job.returncode == 0 and files == [b"more", b"mail"], f"the job ended with {job.returncode}"


rig.main(case)
