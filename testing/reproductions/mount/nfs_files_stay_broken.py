#!/usr/bin/env python3
"""NFS-Ganesha exports node 2's mount with the manual's settings. One NFS client has read a file, and leaves it alone.

Another client writes to another file while node 2 has a fault. The cluster then becomes healthy again.

  crash  Node 2's daemon is killed with that write under way, and its supervisor starts another. (the default)
  cut    Node 2 is cut off until the write has failed.

Right: the write may fail. But within 20 s of the fault's end a new NFS client can read both files, as the mount can.
The control has the same fault, with no write under way.
"""

import ctypes
import os
import signal
import time
from ctypes import byref, c_uint64, c_void_p

import ganesha
import rig


def case() -> tuple[bool, str]:
    cluster = rig.Dev()
    cluster.allow_reloads(2)
    cluster.volume("v")
    mount = cluster.mount(2)
    rig.must(f"echo mail | tee {mount}/v/idle >{mount}/v/busy")
    ganesha.prepare(mount), ganesha.start(mount)
    nfs = ctypes.CDLL("libnfs.so.13")
    nfs.nfs_init_context.restype = c_void_p
    client, busy = c_void_p(nfs.nfs_init_context()), c_void_p()
    nfs.nfs_set_autoreconnect(client, -1)
    rig.need(nfs.nfs_mount(client, b"127.0.0.1", mount.encode()) == 0, "no mount")
    rig.need(nfs.nfs_open(client, b"/v/busy", os.O_RDWR, byref(busy)) == 0, "no open file")

    def overwrite() -> int:
        return nfs.nfs_pwrite(client, busy, c_uint64(0), c_uint64(5), b"mail\n")

    def is_readable(name: str) -> bool:
        return rig.run(f"nfs-cat nfs://127.0.0.1{mount}/v/{name}", limit=10)[1] == "mail"

    rig.need(is_readable("idle") and overwrite() == 5, "the export does not work")
    written = []
    cluster.fault("cut 2")
    write = rig.background(lambda: rig.CONTROL or written.append(overwrite()))
    if rig.VARIANT == "cut":
        time.sleep(6)
        cluster.fault("heal 2")
    else:
        time.sleep(0.2)
        os.kill(cluster.pids(2)["daemon"], signal.SIGKILL)
        rig.until("the cut to end", lambda: rig.run("emberfs dev heal 2 --dir dev")[0] == 0)
    write.join()
    rig.until("a healthy cluster", lambda: cluster.is_healthy(2, "--cluster") and rig.serves(f"{mount}/v"))
    rig.need(rig.must(f"cat {mount}/v/idle {mount}/v/busy") == "mail\nmail", "the mount does not have the files")
    found = {}

    def can_read() -> bool:
        found.update({name: is_readable(name) for name in ("idle", "busy")})
        time.sleep(0.5)
        return all(found.values())

    is_right = rig.eventually(can_read, 20)
    if is_right:
        rig.need_hit(written != [5], "the write has succeeded")
    return is_right, f"whether a new NFS client can read each file{'' if is_right else ', 20 s after the fault'}: {found}"


rig.main(case, f"{ganesha.TOOLS} nfs-cat")
