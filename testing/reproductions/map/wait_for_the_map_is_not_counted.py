#!/usr/bin/env python3
"""A process's first call under the library waits for etcd, and then for an unreachable primary.

Node 4 starts while etcd is paused, and while it is cut off from the volume's nodes. A new process there opens a file.
etcd resumes 3.5 s later.

Right: the call has its answer or EIO within 5 s.
Control: the same faults, on the bare mount.
"""

import signal
import time

from fleet import Fleet
from rig import CONTROL, LIBRARY, WORK, Process, background, main, save, until


def case():
    c = Fleet(4)
    c.volume("v")
    save("m1/v/mail", b"mail")
    c.stop(4)
    c.cut(4, 1, 2, 3)
    c.etcd.send_signal(signal.SIGSTOP)
    c.start(4)
    until("the daemon", lambda: c.log(4).count("running listen") == 2)
    caller = Process({} if CONTROL else LIBRARY)
    caller.must("0")
    background(lambda: (time.sleep(3.5), c.etcd.send_signal(signal.SIGCONT)))
    began = time.monotonic()
    answer = caller.ask(f"os.open('{WORK}/m4/v/mail', os.O_RDONLY)", 30)
    took = time.monotonic() - began
    return took < 5.3, f"open gave {answer} after {took:.1f} s"


main(case, "etcd etcdctl nft nsenter")
