#!/usr/bin/env python3
"""A process under the library writes to a file and closes it, every 50 ms.

Its daemon is frozen for 0.7 s. Fifty closes then succeed at once. 2.8 s after the freeze, the primary is paused for 1.2 s.

Right: no close fails, since none waits for much over a second. With the variant `killed` the program is in `fail_stop`, and lives.
Control: the same without the freeze.
"""

import os
import signal
import sys
import time

from fleet import Fleet, send
from rig import CONTROL, LIBRARY, VARIANT, WORK, Process, main, must, save

LOOP = """
import time
failures = []
for fd in fds:
    os.write(fd, b'mail')
    began = time.monotonic()
    try: os.close(fd)
    except OSError: failures.append(round(time.monotonic() - began, 1))
    time.sleep(0.05)
"""


def pause(pids, seconds):
    send(pids, signal.SIGSTOP), time.sleep(seconds), send(pids, signal.SIGCONT)


def case():
    settings = 'polling = "never"\n'
    if VARIANT == "killed":
        must(f"cp {os.path.realpath(sys.executable)} worker")
        os.environ["PYTHONHOME"], sys.executable = sys.base_prefix, f"{WORK}/worker"
        settings += f'fail_stop = ["{sys.executable}"]\n'
    c = Fleet(settings=settings)
    c.volume("v")
    save("m2/v/mail", b"mail")
    time.sleep(4)  # A new volume's writes wait for their commit at first.
    job = Process(LIBRARY)
    job.must(f"(fds := [os.open('{WORK}/m2/v/mail', os.O_WRONLY) for _ in range(100)])")
    job.begin(f"exec({LOOP!r}) or failures")
    time.sleep(0.5)
    pause([] if CONTROL else c.daemon(2), 0.7)
    time.sleep(2.8)
    pause(c.pids(1), 1.2)
    outcome = job.answer()
    return outcome == [], f"the waits of the closes that failed, in seconds: {outcome}"


main(case, "etcd etcdctl nft nsenter")
