#!/usr/bin/env python3
"""A holder's child must not write through the holder's descriptor once the lock has passed on.

A process on node 2 locks `file.lock` with fcntl, opens `file`, and has `cat` write to that descriptor, as a filter or a compressor would.
Node 2 is cut off until node 3 has taken the lock and synced a record. After the cut, `cat` gets its input.
VARIANT is mount (the default) or library. With `-inherited` after that, the holder's parent has opened `file`.
With `-exit`, the holder exits after the cut and before `cat` writes. With `-own`, the child opens `file` itself.
With `-orphan`, the writer is a grandchild whose parent has exited, and the holder's parent has opened `file`.
Right: node 3's record is still there. The control uses flock.
"""

import os
import subprocess
import sys

import rig

HOLDER = """
import fcntl, os, subprocess
own, lock = {given} or os.open('{near}', os.O_RDWR), os.open('{near}.lock', os.O_RDWR)
{lock}(lock, fcntl.LOCK_EX)
cat = subprocess.Popen({child}, stdin={source}, stdout=own, pass_fds=[lock])
print('ready', flush=True)
cat.wait()
"""


def case():
    (cluster := rig.Dev()).volume("v")
    path, _, twist = (rig.VARIANT or "mount").partition("-")
    near, far = (f"{cluster.mount(node)}/v/file" for node in (2, 3))
    rig.save(far, b""), rig.save(f"{far}.lock", b"")
    other = rig.Process()
    fd, fd_lock = (other.must(f"os.open('{it}', os.O_RDWR)") for it in (far, f"{far}.lock"))
    lock = "fcntl.flock" if rig.CONTROL else "fcntl.lockf"
    given = os.open(near, os.O_RDWR) if twist in ("inherited", "orphan") else None
    source, feed = os.pipe()
    scripts = {"own": f"exec cat 1<> {near}", "orphan": "exec 7<&0 8>&1; (cat <&7 9>&1 >&8 &) | cat > /dev/null"}
    child = ["sh", "-c", scripts[twist]] if twist in scripts else ["cat"]
    holder = subprocess.Popen(
        [sys.executable, "-c", HOLDER.format(near=near, given=given, source=source, lock=lock, child=child)],
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        stderr=subprocess.PIPE,
        pass_fds=[source] if given is None else [source, given],
        env=os.environ | (rig.LIBRARY if path == "library" else {}),
    )
    rig.need(holder.stdout.readline() == b"ready\n", "the holder has failed")
    cluster.fault("cut 2")
    rig.until("the lock to pass on", lambda: other.ask(f"{lock}({fd_lock}, fcntl.LOCK_EX | fcntl.LOCK_NB)") is None)
    other.must(f"(os.write({fd}, b'synced'), os.fsync({fd}))")
    cluster.fault("heal 2")
    rig.until("the node's return", lambda: rig.serves(f"{cluster.mount(2)}/v"))
    if twist == "exit":
        holder.kill(), holder.wait()
    os.write(feed, b"stale!"), os.close(feed)
    errors = holder.stderr.read() if holder.returncode else holder.communicate()[1]
    return rig.contents(far) == b"synced", f"`cat` said {errors}, and the file has {rig.contents(far)}"


rig.main(case)
