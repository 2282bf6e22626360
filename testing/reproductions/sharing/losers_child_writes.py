#!/usr/bin/env python3
"""A holder's child must not write through the holder's descriptor once the lock has passed on.

A process on node 2 locks `file.lock` with fcntl, opens `file`, and has `cat` write to that descriptor, as a filter or a compressor would.
Node 2 is cut off until node 3 has taken the lock and synced a record. After the cut, `cat` gets its input.
VARIANT is mount (the default) or library.
Right: node 3's record is still there. The control uses flock.
"""

import rig


def case():
    (cluster := rig.Dev()).volume("v")
    holder, other = rig.Process(rig.LIBRARY if rig.VARIANT == "library" else None), rig.Process()
    near, far = (f"{cluster.mount(node)}/v/file" for node in (2, 3))
    rig.save(far, b""), rig.save(f"{far}.lock", b"")
    own, fd = holder.must(f"os.open('{near}', os.O_RDWR)"), other.must(f"os.open('{far}', os.O_RDWR)")
    own_lock = holder.must(f"os.open('{near}.lock', os.O_RDWR)")
    fd_lock = other.must(f"os.open('{far}.lock', os.O_RDWR)")
    lock = "fcntl.flock" if rig.CONTROL else "fcntl.lockf"
    start = f"globals().update(cat=__import__('subprocess').Popen('cat', stdin=-1, stdout={own}, pass_fds=[{own_lock}]))"
    holder.must(f"{lock}({own_lock}, fcntl.LOCK_EX)")
    holder.must(start)
    cluster.fault("cut 2")
    rig.until("the lock to pass on", lambda: other.ask(f"{lock}({fd_lock}, fcntl.LOCK_EX | fcntl.LOCK_NB)") is None)
    other.must(f"(os.write({fd}, b'synced'), os.fsync({fd}))")
    cluster.fault("heal 2")
    rig.until("the node's return", lambda: rig.serves(f"{cluster.mount(2)}/v"))
    answer = holder.ask(f"(cat.communicate(b'stale!') and cat.returncode, os.close({own}))")
    return rig.contents(far) == b"synced", f"`cat` and close gave {answer}, and the file has {rig.contents(far)}"


rig.main(case)
