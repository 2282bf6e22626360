#!/usr/bin/env python3
"""Calls of 28 kinds, on the mount and under the library, begin on node 4 just after a fault. Then a second follows.

The variant is whether clocks are trusted, and then the faults, such as `false,0:cut:4,3:KILL:4`. Each has its time in
seconds, a verb of `emberfs dev` or a signal for the daemon, and a node. Node 1 leads the volume, with 2 and 3.
Right: every call ends within 5 s. The control has only the first fault.
"""

import os
import signal
import subprocess
import sys
import time
from pathlib import Path

import rig

# It leaves a child for each call, which prepares files of its own and waits for the time that the file `go` will name.
JOB = """if True:
    import contextlib, ctypes, fcntl, itertools, os, sys, time
    libc, SHARED = ctypes.CDLL(None), fcntl.LOCK_SH | fcntl.LOCK_NB
    CALLS = '''libc.getdents64(directory,bytes(64),64) os.fsync(directory) os.fchdir(directory) os.fstatvfs(directory)
        os.stat("f",dir_fd=directory) os.pread(fd,100000,0) os.fstat(fd) os.lseek(fd,0,2) os.getxattr(fd,"user.a")
        os.setxattr(fd,"user.b",b"1") os.fsync(fd) libc.syncfs(fd) fcntl.lockf(fd,SHARED) fcntl.flock(fd,SHARED)
        os.pwrite(fd,bytes(4096),0) os.pwrite(fd,bytes(900000),0) os.ftruncate(fd,5) os.close(fd) os.open(path,0)
        os.sendfile(os.open("/dev/null",1),source,0,100000) os.stat(path) os.truncate(path,5) os.unlink(path)
        os.rename(path,home+"/g") os.link(path,home+"/g") os.open(path+"2",os.O_CREAT) os.mkdir(path+"2")
        os.fork()or(os._exit(0))'''.split()
    prepared, tell = os.pipe()
    for call, delay in itertools.product(CALLS, (0.1, 1.6)):
        if os.fork():
            os.read(prepared, 1)
            continue
        home = f"{sys.argv[1]}/{os.getpid()}"
        os.makedirs(home + "/a/b")
        fd = os.open(path := home + "/a/b/f", os.O_RDWR | os.O_CREAT)
        os.write(fd, bytes(9000)), os.setxattr(path, "user.a", b"x"), os.fsync(fd)
        source, directory = os.open(path, 0), os.open(home + "/a/b", os.O_DIRECTORY)
        os.write(tell, b".")
        while not os.path.exists("go"):
            time.sleep(0.2)
        time.sleep(max(0, float(open("go").read()) + delay - time.monotonic()))
        began = time.monotonic()
        with contextlib.suppress(OSError):
            eval(call)
        os.write(1, f"{time.monotonic() - began:.2f} s {call} {sys.argv[2]}\\n".encode()), os._exit(0)
    print(2 * len(CALLS))"""


def case() -> tuple[bool, str]:
    clock, *faults = rig.VARIANT.split(",")
    cluster = rig.Dev(f"--nodes 4 --clock-runs-through-pauses={clock}")
    cluster.allow_reloads(4)
    cluster.volume("v")
    outputs = []
    for way, env in ("on the mount", {}), ("under the library", rig.LIBRARY):
        command = [sys.executable, "-ESc", JOB, f"{cluster.mount(4)}/v", way]
        job = subprocess.Popen(command, env=os.environ | env, stdout=subprocess.PIPE, text=True)
        assert job.stdout
        outputs.append(job.stdout)
    count = sum(int(output.readline()) for output in outputs)
    daemons = {str(node): cluster.pids(node)["daemon"] for node in range(1, 5)}
    start = time.monotonic() + 2.5
    Path("soon").write_text(str(start))
    os.rename("soon", "go")
    for at, verb, node in (fault.split(":") for fault in faults[: 1 if rig.CONTROL else None]):
        time.sleep(max(0, start + float(at) - time.monotonic()))
        if verb.isupper():
            os.kill(daemons[node], signal.Signals[f"SIG{verb}"])
        else:
            cluster.fault(f"{verb} {node}")
    lines = [line.strip() for output in outputs for line in output]
    rig.need(len(lines) == count, f"only {len(lines)} of {count} calls ended")
    late = [line for line in lines if float(line.split()[0]) > 5]
    return not late, f"{len(late)} of {count} calls were late: {late}"


rig.main(case)
