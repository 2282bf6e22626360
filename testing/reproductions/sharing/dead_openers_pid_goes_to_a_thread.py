#!/usr/bin/env python3
"""A shell on node 2 starts `cat > log &` and exits. Later a THREAD of an unrelated process gets that shell's pid, and that process takes a flock in another volume.
Node 2's daemon is killed, so that lock is lost. Right: `cat`, which never had a part in any lock, can still write.
Control: the thread gets another id. Variant `cut`: node 2 is cut off instead."""

import os
import signal
import subprocess
import time

import rig

THREAD = """
import threading, time
def thread(wanted):
    for _ in range(20):
        if wanted:  # This belongs to the case's own pid namespace, and saves going once round all pids.
            with open('/proc/sys/kernel/ns_last_pid', 'w') as last: last.write(str(wanted - 1))
        (it := threading.Thread(target=time.sleep, args=[170], daemon=True)).start()
        if wanted in (0, it.native_id): return True
"""


def case():
    (cluster := rig.Dev()).volume("logs", "v")
    cluster.allow_reloads(2)
    log, lock = f"{cluster.mount(2)}/logs/log", f"{cluster.mount(2)}/v/lock"
    rig.save(lock, b"")
    holder = rig.Process()
    holder.must(f"exec({THREAD!r}, globals())")
    shell = subprocess.Popen(["bash", "-c", f"exec >{log}; cat <&0 &"], stdin=subprocess.PIPE, stderr=subprocess.PIPE)
    shell.wait()
    time.sleep(0.5)
    rig.need(holder.must(f"thread({0 if rig.CONTROL else shell.pid})"), "the pid was not used again")
    holder.must(f"fcntl.flock(os.open('{lock}', os.O_RDWR), fcntl.LOCK_EX)")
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
