#!/usr/bin/env python3
"""A script on node 2 does `( flock 9; exec 1<>file; cat 9>&- & read ) 9<lock`, so it opens the file under a flock and lends it to a child.
Node 2 is cut off until node 3 has taken the lock and synced a record. When node 2 is back the script is killed, and then `cat` gets its input.
Right: node 3's record is still there, since nobody can write through a descriptor that a lock's loser had opened.
Control: the script is not killed. Variant `crash`: node 2's daemon is killed instead. `looks`: the script calls `stat` before it is killed."""

import os
import signal
import subprocess
import time

import rig


def case():
    (cluster := rig.Dev()).volume("v")
    if rig.VARIANT == "crash":
        cluster.allow_reloads(2)
    near, far = (f"{cluster.mount(node)}/v/file" for node in (2, 3))
    for path in far, f"{far}.lck":
        rig.save(path, b"")
    other = rig.Process()
    fd, lock = (other.must(f"os.open('{it}', os.O_RDWR)") for it in (far, f"{far}.lck"))
    orders, order = os.pipe()
    script = f"exec 9<{near}.lck; flock 9; exec 1<>{near}; cat <&0 9>&- & echo ready >&2; read <&{orders}; test -e {near}; echo looked >&2; wait"
    holder = subprocess.Popen(["bash", "-c", script], stdin=subprocess.PIPE, stderr=subprocess.PIPE, pass_fds=[orders])
    rig.need(holder.stderr.readline() == b"ready\n", "the holder has failed")
    take = f"fcntl.flock({lock}, fcntl.LOCK_EX | fcntl.LOCK_NB)"
    rig.need(other.ask(take) == "EAGAIN", "the lock is not held")
    time.sleep(0.5)
    if rig.VARIANT == "crash":
        cluster.reload(2, signal.SIGKILL)
    else:
        cluster.fault("cut 2")
    rig.until("the lock to pass on", lambda: other.ask(take) is None)
    other.must(f"(os.write({fd}, b'synced'), os.fsync({fd}))")
    if rig.VARIANT != "crash":
        cluster.fault("heal 2")
    rig.until("the node's return", lambda: rig.serves(f"{cluster.mount(2)}/v"))
    if rig.VARIANT == "looks":
        os.write(order, b"\n")
        holder.stderr.readline()
    if rig.CONTROL:
        holder.stdin.write(b"stale!")
        holder.stdin.close()
        time.sleep(1)
    holder.kill()
    holder.wait()
    if not rig.CONTROL:
        time.sleep(0.3)
        holder.stdin.write(b"stale!")
        holder.stdin.close()
    said = holder.stderr.read()
    return rig.contents(far) == b"synced", f"`cat` said {said}, and the file has {rig.contents(far)}"


rig.main(case)
