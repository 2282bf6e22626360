#!/usr/bin/env python3
"""A job under `emberfs exec --defer` links or copies four files, and then removes the sources of those that succeeded.

Its node is cut off during the first, and is back before the second, which meets the fence.
Right: each file keeps a name. The control runs without `--defer`.
"""

import os
import subprocess
import sys
import time

import rig

JOB = """if True:
    import mmap, os, sys
    home, how = sys.argv[1:]
    progress, moved = mmap.mmap(os.open(f"progress-{how}", os.O_RDWR), 1), []
    def copy(source, target):
        fd = os.open(target, os.O_WRONLY | os.O_CREAT)
        os.write(fd, b"mail"), os.close(fd)
    os.close(os.open(f"{home}/warm", os.O_WRONLY | os.O_CREAT))
    for progress[0], name in enumerate("abcd", 1):
        name in "ab" and os.read(0, 1)
        try: {"link": os.link, "copy": copy}[how](f"{home}/old/{name}", f"{home}/new/{name}"), moved.append(name)
        except OSError: pass
    for name in moved:
        os.unlink(f"{home}/old/{name}")
    os.fsync(os.open(home, os.O_RDONLY))"""
WAYS = "link", "copy"


def case() -> tuple[bool, str]:
    cluster = rig.Dev("--clock-runs-through-pauses=true")
    cluster.volume("v")
    near, far, jobs = f"{cluster.mount(1)}/v", f"{cluster.mount(2)}/v", []
    for how in WAYS:
        rig.must(f"mkdir -p {near}/{how}/old {near}/{how}/new")
        for name in "abcd":
            rig.save(f"{near}/{how}/old/{name}", b"mail")
        rig.save(f"./progress-{how}", b"\0")
    time.sleep(5)  # A new volume's changes wait for their commit at first.
    for how in WAYS:
        launcher = ["emberfs", "exec"] + ["--defer"] * (not rig.CONTROL)
        command = [*launcher, sys.executable, "-ESc", JOB, f"{near}/{how}", how]
        jobs.append(subprocess.Popen(command, stdin=subprocess.PIPE, bufsize=0))
    rig.until("the jobs", lambda: all(rig.contents(f"progress-{how}") == b"\1" for how in WAYS))
    cluster.fault("cut 1")
    for job in jobs:
        assert job.stdin
        os.write(job.stdin.fileno(), b"g")
    rig.until("a takeover", lambda: rig.serves(far))
    rig.until("the first files", lambda: all(rig.contents(f"progress-{how}") == b"\2" for how in WAYS))
    cluster.fault("heal 1")
    rig.until("a healthy cluster", lambda: cluster.is_healthy(1, "--cluster") and rig.serves(near))
    for job in jobs:
        job.communicate(b"g", 30)
    lost = [
        f"{how}/{name}"
        for how in WAYS
        for name in "abcd"
        if b"mail" not in [rig.contents(f"{far}/{how}/{it}/{name}") for it in ("old", "new")]
    ]
    return not lost, f"these files are gone: {lost}; the jobs ended with {[job.returncode for job in jobs]}"


rig.main(case)
