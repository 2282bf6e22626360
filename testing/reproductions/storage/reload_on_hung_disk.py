#!/usr/bin/env python3
"""A node is reloaded while its disk hangs.

Node 3 is a replica, with its data on a loop device of its own. That file system is frozen for 9 s.

Right: every call on node 3's mount has its answer or an error within 5 s, and the node serves once its disk does.
Control: the disk is frozen, but the node is not reloaded.
"""

import subprocess
import time

from fleet import Fleet
from rig import CONTROL, WORK, Process, contents, main, must, save, until


def case():
    disk = f"{WORK}/data3"
    must(f"truncate -s 4G image && mkfs.ext4 -q -m 0 image && mkdir {disk}")
    must(f"mount -o loop,noinit_itable image {disk} && rmdir {disk}/lost+found")
    c = Fleet(settings="")  # Without polling, the hang is in an engine thread, where the watchdog sees it.
    c.volume("v")
    save("m1/v/mail", b"mail")
    reader, longest = Process(), 0
    reader.must("0")
    must(f"fsfreeze -f {disk}")
    thaw = subprocess.Popen(["sh", "-c", f"sleep 9; fsfreeze -u {disk}"])
    try:
        save("m1/v/more", b"more")
        if not CONTROL:
            c.reload(3)
        while thaw.poll() is None:
            began = time.monotonic()
            reader.ask(f"os.stat('{c.mount(3)}/v/mail').st_size", 40)
            longest = max(longest, time.monotonic() - began)
            time.sleep(0.05)
    finally:
        thaw.wait()
    until("node 3 to serve", lambda: contents("m3/v/more") == b"more")
    return longest < 5.5, f"beside a disk that hung for 9 s, the longest stat took {longest:.1f} s"


main(case, "etcd etcdctl nft nsenter fsfreeze mkfs.ext4")
