#!/usr/bin/env python3
"""A daemon starts while its disk hangs.

Node 3 is a replica, with its data on a loop device of its own. That file system is frozen for 12 s.

  crash   The daemon is killed just after the disk has begun to hang. (the default)
  reload  The node is reloaded, and the disk begins to hang as the old daemon ends.

Right: every call on node 3's mount has its answer or an error within 5 s.
Control: the disk is frozen, but the daemon is left alone.
"""

import signal
import subprocess
import time

from fleet import Fleet, is_running, send
from rig import CONTROL, VARIANT, WORK, Process, contents, main, must, save, until


def case():
    disk = f"{WORK}/data3"
    must(f"truncate -s 4G image && mkfs.ext4 -q -m 0 image && mkdir {disk}")
    must(f"mount -o loop,noinit_itable image {disk} && rmdir {disk}/lost+found")
    c = Fleet(settings="")
    c.volume("v")
    save("m1/v/mail", b"mail")
    reader, longest, daemon = Process(), 0, c.daemon(3)
    reader.must("0")
    time.sleep(2)
    if VARIANT == "reload" and not CONTROL:
        c.reload(3)
        while is_running(daemon[0]):
            time.sleep(0.001)
    thaw = subprocess.Popen(["sh", "-c", f"sleep 12; fsfreeze -u {disk}"])
    try:
        must(f"fsfreeze -f {disk}")
        if VARIANT != "reload" and not CONTROL:
            send(daemon, signal.SIGKILL)
        while thaw.poll() is None:
            began = time.monotonic()
            reader.ask(f"os.stat('{c.mount(3)}/v/mail').st_size", 40)
            longest = max(longest, time.monotonic() - began)
            time.sleep(0.05)
    finally:
        thaw.wait()
    until("node 3 to serve", lambda: contents("m3/v/mail") == b"mail")
    return longest < 5.5, f"beside a disk that hung for 12 s, the longest stat took {longest:.1f} s"


main(case, "etcd etcdctl nft nsenter fsfreeze mkfs.ext4")
