#!/usr/bin/env python3
"""TL3v. An older process is sent a `flock`, and starts a worker. Both close the file while their node's daemon is down.
With `reload` that daemon has not crashed, but has handed on its locks to one that comes too late.

Right: the worker's write fails once the daemon is back, and a stranger's works. In the control the daemon stays up, and its node is cut off.
"""

import os
import signal
import time
from pathlib import Path

import rig


def case() -> tuple[bool, str]:
    cluster = rig.Dev()
    cluster.volume("v", primary=2, replicas="1,3")
    near, far = cluster.mount(1) + "/v", cluster.mount(2) + "/v"
    holder, receiver, rival = rig.Process(), rig.Process(), rig.Process()
    for process in holder, receiver:
        process.must("exec('import socket; link = socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM)', globals())")
    receiver.must("link.bind('\\0jobs')"), holder.must("link.connect('\\0jobs')")
    time.sleep(0.1)
    lock = holder.must(f"os.open('{near}/lock', os.O_RDWR | os.O_CREAT)")
    holder.must(f"fcntl.flock({lock}, fcntl.LOCK_EX)"), holder.must(f"socket.send_fds(link, [b'j'], [{lock}])")
    received = receiver.must("socket.recv_fds(link, 1, 1)[1][0]")
    wait = "until [ -e {} ]; do sleep 0.1; done"
    work = f"{wait.format('close')}; exec {received}>&-; touch closed; {wait.format('go')}; echo stale >{near}/data; touch done"
    receiver.must(f"os.set_inheritable({received}, True)")
    receiver.must(f"os.posix_spawnp('bash', ['bash', '-c', {work!r}], os.environ)")
    stranger = rig.Process()

    if rig.VARIANT == "reload" and not rig.CONTROL:
        os.kill(cluster.pids(1)["daemon"], signal.SIGTERM)
        rig.until("the daemon to end", lambda: "daemon" not in cluster.pids(1))
    else:
        cluster.fault("cut 1" if rig.CONTROL else "kill 1")
    Path("close").touch(), receiver.ask(f"os.close({received})")
    rig.until("the worker's close", Path("closed").exists)
    take = f"fcntl.flock(os.open('{far}/lock', os.O_RDWR), fcntl.LOCK_EX | fcntl.LOCK_NB)"
    rig.until("the lock to pass on", lambda: not rig.failed(rival.ask(take)))
    rig.save(f"{far}/data", b"next\n")
    cluster.fault("heal 1" if rig.CONTROL else "start 1")
    rig.until("a healthy cluster", lambda: cluster.is_healthy(1, "--cluster") and rig.serves(near))
    Path("go").touch(), rig.until("the worker", Path("done").exists)
    found, made = rig.contents(f"{far}/data"), stranger.ask(f"os.mkdir('{near}/other')")
    return found == b"next\n" and made is None, f"the next holder's file has {found}, and the stranger got {made}"


rig.main(case)
