#!/usr/bin/env python3
"""`fallocate` through a descriptor with `O_SYNC` must be committed when it returns, as a write is.

A process under the library has a file open with `O_SYNC`. Its node, the primary, is cut off. It punches a hole, and the server is lost.
Right: the call fails, or the bytes are zeros afterwards. In the control it writes the zeros.
"""

import time

import rig


def case():
    cluster = rig.Dev()
    cluster.volume("v")
    time.sleep(4)  # A new volume's writes wait for their commit at first.
    job = rig.Process(rig.LIBRARY)
    job.must(f"[fd := os.open('{cluster.mount(1)}/v/f', os.O_RDWR | os.O_CREAT | os.O_SYNC), os.write(fd, b'mail')]")
    job.must("bool(libc := __import__('ctypes').CDLL(None))")
    cluster.fault("cut 1")
    answer = job.ask("os.pwrite(fd, bytes(4), 0)" if rig.CONTROL else "libc.fallocate(fd, 3, 0, 4)")
    cluster.fault("kill 1")
    rig.until("a takeover", lambda: rig.serves(f"{cluster.mount(2)}/v"))
    found = rig.contents(f"{cluster.mount(2)}/v/f")
    return answer in (-1, "EIO") or found == bytes(4), f"the call gave {answer}, and the file has {found}"


rig.main(case)
