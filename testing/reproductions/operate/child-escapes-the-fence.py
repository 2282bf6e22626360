#!/usr/bin/env python3
"""A process under the library has a `flock`, and its node is frozen until the lock has passed on. It then starts a child, which must not replace the guarded file.

With `exec` it first runs a shell, and with `raw` it forks by a system call. With `mount` it has no library.
"""
import fcntl
import os
import re
import signal
import subprocess
import sys
import time

from operated import Etcd, Operated, check
from rig import WORK, must, save

HOLDER = """
import ctypes, fcntl, os, sys
lock = os.open(sys.argv[1] + '/v/lock', os.O_RDWR); fcntl.flock(lock, fcntl.LOCK_EX); os.set_inheritable(lock, True)
print(flush=True); input()
if 'exec' in sys.argv:
    os.execv('/bin/sh', ['sh', '-c', '(printf "old holder" 1<>$0 && sync $0) && echo no call failed || echo refused', sys.argv[1] + sys.argv[2]])
child = ctypes.CDLL(None).syscall(57) if 'raw' in sys.argv else os.fork()
if child < 0: print('no child', flush=True); os._exit(0)
if child: os._exit(os.wait()[1])
try:
    data = os.open(sys.argv[1] + sys.argv[2], os.O_WRONLY); os.pwrite(data, b'old holder', 0); os.fsync(data)
    print('no call failed', flush=True)
except OSError as error: print(error.strerror, flush=True)
"""

def case():
    must("mount -t tmpfs t /dev/shm")
    c = Operated(Etcd(), 4)
    for n in c.nodes:
        text = re.sub(r"(?m)^clock_runs.*\n", "", open(c.config(n)).read())
        open(c.config(n), "w").write(f"clock_runs_through_pauses = {str('guest' not in sys.argv).lower()}\n" + text)
    c.start(), c.wait_healthy()
    must("emberfs volume create --primary 1 --replicas 2,3 m1/v m1/w"), c.wait_healthy()
    data = "/v/data" if "same" in sys.argv else "/w/data"
    save("m1/v/lock", b""), save("m1" + data, b"")
    library = ["emberfs", "exec", "--"] * ("mount" not in sys.argv)
    holder = subprocess.Popen(library + [sys.executable, "-c", HOLDER, WORK + "/m4", data, *sys.argv[3:]], stdin=-1, stdout=-1, bufsize=0)
    holder.stdout.readline(), c.running[4].send_signal(signal.SIGSTOP), os.kill(c.daemon(4), signal.SIGSTOP), time.sleep(4)
    fcntl.flock(os.open("m2/v/lock", os.O_RDWR), fcntl.LOCK_EX), save("m2" + data, b"new holder")
    time.sleep(1), os.kill(c.daemon(4), signal.SIGCONT), c.running[4].send_signal(signal.SIGCONT), time.sleep(3)
    holder.stdin.write(b"\n")
    said, found = holder.stdout.readline().decode().strip(), open("m2" + data, "rb").read()
    print(f"the child: {said}; the file, under the new holder's lock: {found}")
    return ["the child of a process that had lost its flock overwrote the next holder's fsynced data, and nobody saw an error"] * (found != b"new holder")

check(case)
