#!/usr/bin/env python3
"""A script on node 2 does `( flock 9; cat 9>&- ) 9<lock 1<>file`: it opens the file, takes a flock in the usual way, and runs a child
that does not keep the lock's descriptor (as with sudo, or Python's subprocess). Node 2 is cut off until node 3 has taken the lock and
synced a record. Then `cat` gets its input. Right: node 3's record is still there. Control: `cat` keeps descriptor 9.
Variant `lib`: all under the library. `python`: the shell runs a Python program, which opens the file and starts `cat` by subprocess.run.
`crash`: node 2's daemon is killed instead."""

import os
import signal
import subprocess

import rig


def case():
    (cluster := rig.Dev()).volume("v")
    rig.VARIANT == "crash" and cluster.allow_reloads(2)
    near, far = (f"{cluster.mount(node)}/v/file" for node in (2, 3))
    rig.save(far, b""), rig.save(f"{far}.lck", b"")
    other = rig.Process()
    fd, lock = (other.must(f"os.open('{it}', os.O_RDWR)") for it in (far, f"{far}.lck"))
    script = f"( flock 9; echo ready >&2; cat {'' if rig.CONTROL else '9>&-'}; echo cat=$? >&2 ) 9<{near}.lck 1<>{near}"
    if rig.VARIANT == "python":
        script = f"""( flock 9; python3 -c "import subprocess as s, sys; f = open('{near}', 'r+b'); print('ready', file=sys.stderr, flush=True)
s.run('cat', stdout=f, close_fds={not rig.CONTROL})"; echo python=$? >&2 ) 9<{near}.lck"""
    env = os.environ | (rig.LIBRARY if rig.VARIANT == "lib" else {})
    holder = subprocess.Popen(["bash", "-c", script], stdin=subprocess.PIPE, stderr=subprocess.PIPE, env=env)
    rig.need(holder.stderr.readline() == b"ready\n", "the holder has failed")
    take = f"fcntl.flock({lock}, fcntl.LOCK_EX | fcntl.LOCK_NB)"
    rig.need(other.ask(take) == "EAGAIN", "the lock is not held")
    cluster.reload(2, signal.SIGKILL) if rig.VARIANT == "crash" else cluster.fault("cut 2")
    rig.until("the lock to pass on", lambda: other.ask(take) is None)
    other.must(f"(os.write({fd}, b'synced'), os.fsync({fd}))")
    rig.VARIANT == "crash" or cluster.fault("heal 2")
    rig.until("the node's return", lambda: rig.serves(f"{cluster.mount(2)}/v"))
    said = holder.communicate(b"stale!")[1]
    return rig.contents(far) == b"synced", f"the script said {said}, and the file has {rig.contents(far)}"


rig.main(case)
