#!/usr/bin/env python3
"""No fault. Under the library, `sendfile` from a descriptor's own offset waits for room in a Unix socket. Then the peer says with
`shutdown(SHUT_RD)` that it wants no more, and waits for the sender's close. With VARIANT `own` another thread of the sender calls `shutdown(SHUT_WR)`.
Right: the call returns, as on the mount. The control has no library."""

import rig

JOB = """if True:
    import os, socket, sys, threading, time
    fd, (near, far), got = os.open(sys.argv[1], os.O_RDONLY), socket.socketpair(), []
    sender = threading.Thread(target=lambda: got.append(os.sendfile(near.fileno(), fd, None, 2 << 20)), daemon=True)
    sender.start(), time.sleep(2)
    near.shutdown(socket.SHUT_WR) if sys.argv[2:] else far.shutdown(socket.SHUT_RD)
    sender.join(10)
    print(f"it returned {got[0]}" if got else "it still waits 10 s after the shutdown", flush=True), os._exit(0)
"""


def case():
    (cluster := rig.Dev()).volume("v")
    rig.save(path := f"{cluster.mount(1)}/v/mail", bytes(2 << 20))
    rig.Path("job.py").write_text(JOB)
    said = rig.must(f"python3 job.py {path} {rig.VARIANT}", env={} if rig.CONTROL else rig.LIBRARY)
    return "returned" in said, said


rig.main(case)
