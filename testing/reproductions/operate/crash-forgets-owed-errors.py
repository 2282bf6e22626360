#!/usr/bin/env python3
"""A node dies with a write under its lease. Four processes on another node have had the file open, and each one's fsync must fail.

With `crash`, their daemon crashes after the first has been told. `plain` is the control.
"""
import os
import re
import signal
import subprocess
import sys
import time

from operated import Etcd, Gate, Operated, check
from rig import WORK, SetupFailed, connect_library, must, save

OBSERVER = """
import os, sys
file = os.open(sys.argv[1] + '/v/f', os.O_RDWR); print(flush=True)
for _ in sys.stdin:
    try: os.fsync(file); print('0', flush=True)
    except OSError as error: print('EIO' if error.errno == 5 else error, flush=True)
"""

def case():
    mode = (sys.argv + ["together"])[3]
    must("mount -t tmpfs t /dev/shm")
    c = Operated(Etcd(), 5)
    gates = [Gate(7500 + n, 7400 + n) for n in (1, 4)]
    for n, other in (1, 4), (4, 1):
        text = open(c.config(n)).read().replace("[peers]\n", "")
        open(c.config(n), "w").write(f'{text}\n[peers]\n{other} = "127.0.0.1:{7500 + other}"\n')
    for n in c.nodes:  # as on bare metal, where leases are used
        text = re.sub(r"(?m)^clock_runs.*\n", "", open(c.config(n)).read())
        open(c.config(n), "w").write("clock_runs_through_pauses = true\n" + text)
    c.start(), c.wait_healthy()
    must("emberfs volume create --primary 1 --replicas 2,3 m1/v"), c.wait_healthy()
    save("m1/v/f", b"first")
    library = ["emberfs", "exec", "--"]  # A file that a kernel has open gets no write lease.
    observers = [subprocess.Popen(library + [sys.executable, "-c", OBSERVER, WORK + ("/m3" if n and "far" in mode else "/m5")], stdin=-1, stdout=-1, bufsize=0) for n in range(4)]
    hear, go = lambda it: it.stdout.readline().decode().strip(), lambda it: it.stdin.write(b"\n")
    [hear(it) for it in observers]
    for round in range(1 + ("twice" in mode)):
        if round: c.start(4), [it.is_open.set() for it in gates], c.wait_healthy()
        for _ in range(2 * round):  # This process is owed errors for its own lost write.
            try: os.fsync(os.open("m4/v/f", os.O_WRONLY))
            except OSError: pass
        connect_library("m4/v")
        writer = os.open("m4/v/f", os.O_WRONLY | os.O_APPEND)
        time.sleep(4)
        for _ in range(6): os.write(writer, b"a"), os.fsync(writer), time.sleep(0.4)
        [it.is_open.clear() for it in gates]
        os.write(writer, b"LAST")  # returns under the lease
        supervisor = c.running[4].pid
        doomed = must(f"pgrep -P {supervisor}").split()
        os.kill(supervisor, signal.SIGSTOP), [os.kill(int(it), signal.SIGKILL) for it in doomed], c.kill(4)
        try: os.close(writer)
        except OSError: pass
        time.sleep(5)
        if "before" in mode: os.kill(c.daemon(1), 9), time.sleep(8)
        if "together" in mode:
            os.kill(c.daemon(1), signal.SIGSTOP), [go(it) for it in observers], time.sleep(0.2), os.kill(c.daemon(1), signal.SIGCONT)
            said = [hear(it) for it in observers]
        else:
            said = [go(observers[0]) and hear(observers[0])]
            if "move" in mode: must("emberfs volume move m2/v --to 2"), must("emberfs volume move m2/v --to 1")
            if "kill" in mode: os.kill(c.daemon(1), 9), time.sleep(8)
            if "crash" in mode: os.kill(c.daemon(5), 9), time.sleep(6)
            if mode == "reload":
                c.running[5].send_signal(signal.SIGHUP), time.sleep(5)
            said += [go(it) and hear(it) for it in observers[1:]]
        again = []
        if "move" in mode:
            for to in 2, 3: must(f"emberfs volume move m2/v --to {to}"); again += [go(it) and hear(it) for it in observers]
        print("again", again)
        data = open("m2/v/f", "rb").read()
        print("the fsyncs gave", said, "and the file has", data)
        if b"LAST" in data: raise SetupFailed("the write got through")
    return ["an fsync succeeded over a lost write, on a descriptor that was open all along"] * ("0" in said)

check(case)
