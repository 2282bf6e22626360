#!/usr/bin/env python3
"""A `fail_stop` program under the library, and a node that stops.

  socket  The program once looked at a path, and has nothing open. The node stops. `shutdown` of a socket gives `ENOTCONN`.
          Right: it lives, as it has no file or working directory on the mount. Control: the node stays up. (the default)
  frozen  The same, but the daemon is only frozen. Right: the call on the socket returns within a second.
  stream  Two programs have a stream open. The whole node is killed. One calls `fflush`, and the other `read` on its number.
          Right: both are killed. Control: both call `write`.
  bare    The same without the library.
"""

import os
import signal
import sys

import rig

SETUP = "import ctypes, socket; libc = ctypes.CDLL(None, use_errno=True); libc.fopen.restype = ctypes.c_void_p"


def ask(job: rig.Process, call: str) -> object:
    """The job may have been killed before it could be asked."""
    try:
        return job.ask(call)
    except BrokenPipeError:
        return "killed" if job.child.wait() == -signal.SIGKILL else "ended"


def case():
    rig.must(f"cp {os.path.realpath(sys.executable)} worker")
    os.environ["PYTHONHOME"], sys.executable = sys.base_prefix, f"{rig.WORK}/worker"
    cluster = rig.Dev(f"--fail-stop {sys.executable}")
    cluster.volume("v")
    path, pids = cluster.mount(2) + "/v/file", cluster.pids(2)
    rig.save(path, b"mail")
    one, other = (rig.Process(None if rig.VARIANT == "bare" else rig.LIBRARY) for _ in range(2))
    for job in one, other:
        job.must(f"exec({SETUP!r}, globals()), os.stat('{path}').st_size")
    if rig.VARIANT in ("stream", "bare"):
        for job in one, other:
            job.must(f"(fd := libc.fileno(stream := ctypes.c_void_p(libc.fopen(b'{path}', b'r+'))))")
        for how in signal.SIGSTOP, signal.SIGKILL:
            for pid in pids.values():
                os.kill(pid, how)
        rig.until("the node's end", lambda: not cluster.pids(2))
        calls = "libc.fputs(b'x', stream), libc.fflush(stream), ctypes.get_errno()", "os.read(fd, 1)"
        got = [ask(job, "os.write(fd, b'x')" if rig.CONTROL else it) for job, it in zip((one, other), calls, strict=True)]
        return got == ["killed"] * 2, f"they got {got}"
    if rig.VARIANT == "frozen" and not rig.CONTROL:
        cluster.fault("pause 2")
    elif not rig.CONTROL:
        os.kill(pids["supervisor"], signal.SIGTERM)
        rig.until("the node's end", lambda: not cluster.pids(2))
    got = one.ask("socket.socket().shutdown(socket.SHUT_RDWR)", 1 if rig.VARIANT == "frozen" else 20)
    return got == "ENOTCONN", f"shutdown of a socket: {got}"


rig.main(case)
