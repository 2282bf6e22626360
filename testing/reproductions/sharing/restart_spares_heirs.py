#!/usr/bin/env python3
"""After a restart of its node, a job under `flock` has lost its lock, is not fenced, and overwrites the next holder's work.

On node 3, `flock FILE SCRIPT` reads a list, waits, and writes it back with one more line. Meanwhile the node is
restarted, and node 2 takes the lock, adds its own line and syncs it.
stop: the supervisor gets `SIGTERM`, as from `systemctl restart emberfs`. kill: it gets `SIGKILL`.
Right ("A lock is lost by its taker, and by every process that shares the open file"): the job's write fails,
or node 2 does not get the lock. Node 2's line stays.
Control: only the daemon is killed, and the mount stays.
"""

import os
import signal
import subprocess
import time
from pathlib import Path

from rig import CONTROL, VARIANT, Dev, contents, main, run, save, serves, spawn, until


def case():
    cluster = Dev()
    cluster.allow_reloads(3)
    cluster.volume("v")
    near, far = f"{cluster.mount(3)}/v", f"{cluster.mount(2)}/v"
    save(f"{far}/list", b"first\n")
    script = f"old=$(cat {near}/list); touch began; until [ -e go ]; do sleep 0.1; done; printf '%s\\n' $old job > {near}/list"
    job = subprocess.Popen(["flock", f"{near}/lock", "bash", "-c", script])
    until("the job", lambda: os.path.exists("began"))
    if CONTROL:
        cluster.reload(3, signal.SIGKILL)
    else:
        os.kill(cluster.pids(3)["supervisor"], signal.SIGKILL if VARIANT == "kill" else signal.SIGTERM)
        until("the node to stop", lambda: not cluster.pids(3))
        time.sleep(1)
        spawn(f"emberfs node --config {cluster.config(3)}", "node3")
    until("node 3", lambda: cluster.is_healthy(3) and serves(near))
    is_confirmed = run(f"flock -w 10 {far}/lock -c 'echo other >> {far}/list && sync {far}/list'")[0] == 0
    Path("go").touch()
    code, lines = job.wait(20), contents(f"{far}/list").decode().split()
    return (
        "other" in lines or not is_confirmed,
        f"node 2 synced its line: {is_confirmed}; the job exited with {code}; the list is {lines}",
    )


main(case)
