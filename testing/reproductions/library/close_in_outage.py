#!/usr/bin/env python3
"""A process under the library closes a file while its node, the primary, is cut off.

  needless  Before `finalize`. The file's only write was committed seconds before the cut, and another node has read it. (the default)
            Right: close succeeds, since no change is lost or in doubt. The control runs after `finalize`.
  killed    The same for a program in `fail_stop`. Right: it lives.
  slow      The descriptor is real, and has an uncommitted write. The daemon crashes 3 s into the close, and is restarted.
            Right: the close ends within 5 s. In the control the daemon does not crash.
  syncfs    The same, with a `syncfs` in place of the close.
"""

import os
import signal
import sys
import time

import rig


def case():
    is_slow = rig.VARIANT in ("slow", "syncfs")
    options = "" if is_slow or rig.CONTROL else "--unfinalized"
    if rig.VARIANT == "killed":
        rig.must(f"cp {os.path.realpath(sys.executable)} worker")
        os.environ["PYTHONHOME"], sys.executable = sys.base_prefix, f"{rig.WORK}/worker"
        options += f" --fail-stop {sys.executable}"
    cluster = rig.Dev(options)
    cluster.allow_reloads(1)
    cluster.volume("v")
    time.sleep(4)  # A new volume's writes wait for their commit at first.
    job, daemon = rig.Process(rig.LIBRARY), cluster.pids(1)["daemon"]
    job.must(f"[fd := os.open('{cluster.mount(1)}/v/f', os.O_RDWR | os.O_CREAT), os.write(fd, b'mail')]")
    if is_slow:
        job.must("[__import__('select').select([fd], [], [], 0), os.fsync(fd)]")
        cluster.fault("cut 1")
        job.must("os.write(fd, b'more')")
        rig.background(lambda: time.sleep(3) or rig.CONTROL or os.kill(daemon, signal.SIGKILL))
    else:
        rig.until("the commit", lambda: rig.contents(f"{cluster.mount(2)}/v/f") == b"mail")
        time.sleep(1)
        cluster.fault("cut 1")
        time.sleep(4)
    began = time.monotonic()
    call = "syncfs" if rig.VARIANT == "syncfs" else "close"
    answer = job.ask("__import__('ctypes').CDLL(None).syncfs(fd)" if call == "syncfs" else "os.close(fd)")
    took = time.monotonic() - began
    return took < 5.5 if is_slow else answer is None, f"{call} gave {answer or 'success'} after {took:.1f} s"


rig.main(case)
