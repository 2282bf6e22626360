#!/usr/bin/env python3
"""A process with the library keeps a lock file in volume a for over 100 s, and reads a file in volume b. Another node removes the lock file.

Right: the holder's very next read fails. In the control the holder has no library, and so no cache.
"""

import os
import time

from rig import CONTROL, LIBRARY, Dev, Process, main, save


def case():
    cluster = Dev()
    for name in "a", "b":
        cluster.volume(name, primary=2, replicas="1,3")
    near, holder = cluster.mount(2), Process({} if CONTROL else LIBRARY)
    save(f"{near}/b/index", b"index")
    holder.must(f"os.close(os.open('{near}/a/dovecot-uidlist.lock', os.O_WRONLY | os.O_CREAT | os.O_EXCL))")
    time.sleep(102)
    holder.must(f"(index := os.open('{near}/b/index', os.O_RDONLY))")
    read = "len(os.pread(index, 5, 0))"
    holder.must(read), holder.must(read)
    try:
        os.unlink(f"{cluster.mount(1)}/a/dovecot-uidlist.lock")
    except FileNotFoundError:
        pass
    answer = holder.ask(read)
    return answer == "EIO", f"the holder's next read gave {answer}"


main(case)
