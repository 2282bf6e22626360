#!/usr/bin/env python3
"""A shell on node 2 starts `cat > log &` and exits. Later an unrelated process gets that shell's pid, and takes a flock in another volume.
Node 2's daemon is killed, so that lock is lost. Right: `cat`, which never had a part in any lock, can still write.
Control: the unrelated process gets another pid. Variant `cut`: node 2 is cut off instead."""

import os
import signal
import subprocess
import time
from pathlib import Path

import rig


def case():
    (cluster := rig.Dev()).volume("logs", "v")
    cluster.allow_reloads(2)
    log, lock = f"{cluster.mount(2)}/logs/log", f"{cluster.mount(2)}/v/lock"
    rig.save(lock, b"")
    shell = subprocess.Popen(["bash", "-c", f"exec >{log}; cat <&0 &"], stdin=subprocess.PIPE, stderr=subprocess.PIPE)
    shell.wait()
    time.sleep(0.5)
    for _ in range(20):
        # This belongs to the case's own pid namespace, and saves going once round all pids.
        if not rig.CONTROL:
            Path("/proc/sys/kernel/ns_last_pid").write_text(str(shell.pid - 1))
        holder = subprocess.Popen(["flock", "--no-fork", lock, "sh", "-c", "echo ready; read line"], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        if rig.CONTROL or holder.pid == shell.pid:
            break
        holder.kill()
        holder.wait()
    rig.need(rig.CONTROL or holder.pid == shell.pid, "the pid was not used again")
    rig.need(holder.stdout.readline() == b"ready\n", "the holder has failed")
    if rig.VARIANT == "cut":
        cluster.fault("cut 2")
        time.sleep(5)
        cluster.fault("heal 2")
    else:
        cluster.reload(2, signal.SIGKILL)
    for volume in "logs", "v":
        rig.until("the node's return", lambda volume=volume: rig.serves(f"{cluster.mount(2)}/{volume}"))
    os.write(shell.stdin.fileno(), b"a line")
    shell.stdin.close()
    said, found = shell.stderr.read(), rig.contents(f"{cluster.mount(3)}/logs/log")
    return found == b"a line", f"`cat` said {said}, and the log has {found}"


rig.main(case)
