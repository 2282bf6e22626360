#!/usr/bin/env python3
"""A call waits for its own frozen daemon, and then for an unreachable primary.

Node 4's daemon is frozen for 2.5 s, and the node is cut off. A process there writes to an open file as the freeze begins.
The process uses the library, or with the variant `bare` the bare mount. It is never paused itself.

Right: the call has its answer or EIO within 5 s.
Control: only the cut.
"""

import signal
import time

from fleet import Fleet, send
from rig import CONTROL, LIBRARY, VARIANT, WORK, Process, background, main, save


def case():
    c = Fleet(4)
    c.volume("v")
    save("m1/v/mail", b"mail")
    caller = Process({} if VARIANT == "bare" else LIBRARY)
    fd = caller.must(f"os.open('{WORK}/m4/v/mail', os.O_WRONLY | os.O_SYNC)")
    daemon = [] if CONTROL else c.daemon(4)
    send(daemon, signal.SIGSTOP)
    background(lambda: (time.sleep(2.5), send(daemon, signal.SIGCONT)))
    c.cut(4, 1, 2, 3)
    began = time.monotonic()
    answer = caller.ask(f"os.pwrite({fd}, b'x', 0)", 30)
    took = time.monotonic() - began
    return took < 5.3, f"pwrite gave {answer} after {took:.1f} s"


main(case, "etcd etcdctl nft nsenter")
