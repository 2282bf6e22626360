#!/usr/bin/env python3
"""A parent under the library writes A, and gets EIO for B, as its daemon is frozen. Its child then writes C.

The argument says whether the descriptor is lazy or real. With `killed` the kernel has opened it, and the frozen daemon is killed.
Right: C is refused. The control freezes nothing.
"""

import os
import signal

import rig


def case():
    cluster = rig.Dev()
    cluster.volume("v")
    path = cluster.mount(3) + "/v/file"
    parent = rig.Process(rig.LIBRARY)
    fd = parent.must(f"os.open({path!r}, os.O_WRONLY | os.O_CREAT)")
    if rig.VARIANT in ("real", "killed"):
        parent.must("os.system('true')")
    if rig.VARIANT == "killed":
        fd = parent.must(f"os.open('/proc/self/fd/{fd}', os.O_WRONLY)")
    parent.must(f"os.pwrite({fd}, b'A', 0), os.fsync({fd}), os.lseek({fd}, 2, os.SEEK_SET)")
    daemon = cluster.pids(3)["daemon"]
    if not rig.CONTROL:
        os.kill(daemon, signal.SIGSTOP)
        tasks = f"/proc/{daemon}/task"
        rig.until("the stop", lambda: all(b") T " in rig.contents(f"{tasks}/{it}/stat") for it in os.listdir(tasks)))
    second = parent.ask(f"os.pwrite({fd}, b'B', 1)")
    if rig.VARIANT == "killed" and not rig.CONTROL:
        cluster.fault("kill 3"), cluster.fault("start 3")
    else:
        os.kill(daemon, signal.SIGCONT)
    rig.need(second == (1 if rig.CONTROL else "EIO"), f"the second write gave {second}")
    rig.until("the volume", lambda: rig.serves(cluster.mount(3) + "/v"))
    status = parent.ask(f"__import__('subprocess').call(['printf', 'C'], stdout={fd})")
    got = rig.contents(path)
    return b"ABC".startswith(got) and (status == 0) == rig.CONTROL, f"the child gave {status}; the file holds {got}"


rig.main(case)
