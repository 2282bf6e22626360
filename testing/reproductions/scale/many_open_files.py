#!/usr/bin/env python3
"""A reload must keep every open file, also on a server that has 70,000 descriptors open.

Idle processes on node 2 hold the descriptors. One more process there opens a file, and node 2 is reloaded.
VARIANT `removed` (the default): node 1 removes the file's name. Right is: the descriptor still gives the fsynced contents.
VARIANT `stale`: node 1 overwrites and extends the file, and fsyncs. Right is: read and sendfile give the new contents.
VARIANT `append`: node 1 appends and fsyncs, and then the descriptor appends with RWF_APPEND. Right is: both appends are there.
VARIANT `fsync`: node 1, the primary, is cut off, takes a write under the library, and is lost.
  Right is: the write did not return, or it is there, or the descriptor's fsync fails.
Add `-library` to put the descriptor under the library, or `-crash` to kill the daemon instead. The control holds 7,000 descriptors.
"""

import os
import time

import rig
from machines import Machines


def case():
    m = Machines(trusted="untrusted" not in rig.VARIANT)
    m.volume("v")
    here, there = f"{m.mount(2)}/v", f"{m.mount(1)}/v"
    for i in range(10):
        rig.save(f"{there}/idle{i}", b"idle")
    rig.save(f"{there}/file", b"old")
    holders = [rig.Process() for _ in range(10)]
    for i, holder in enumerate(holders):
        holder.begin(f"len([os.open('{here}/idle{i}', os.O_RDONLY) for _ in range({700 if rig.CONTROL else 7000})])")
    rig.need(not any([rig.failed(it.answer(90)) for it in holders]), "the descriptors could not be opened")
    user = rig.Process(rig.LIBRARY if "library" in rig.VARIANT else {})
    mode = os.O_RDONLY if rig.VARIANT.startswith("stale") else os.O_RDWR
    fd, (out, into) = user.must(f"os.open('{here}/file', {mode})"), user.must("os.pipe()")
    read, send = f"os.pread({fd}, 99, 0)", f"os.read({out}, os.sendfile({into}, {fd}, 0, 99))"
    rig.need(user.must(send if "stale" in rig.VARIANT else read) == b"old", "the first read was wrong")
    old = m.daemon(2)
    m.crash_daemon(2) if "crash" in rig.VARIANT else m.reload(2)
    rig.until("the reload", lambda: not os.path.exists(f"/proc/{old}") and m.is_healthy(2, "--cluster"))
    time.sleep(4)
    if rig.VARIANT.startswith("stale"):
        with open(f"{there}/file", "r+b", 0) as file:
            file.write(b"new and longer"), os.fsync(file.fileno())
        got, right = [user.ask(send), user.ask(read)], [b"new and longer"] * 2
    elif rig.VARIANT.startswith("append"):
        with open(f"{there}/file", "ab", 0) as file:
            file.write(b" first"), os.fsync(file.fileno())
        got = [
            user.ask(f"os.pwritev({fd}, [b' second'], 0, os.RWF_APPEND)"),
            user.ask(f"os.fsync({fd})"),
            rig.contents(f"{there}/file"),
        ]
        right = [7, None, b"old first second"]
    elif rig.VARIANT.startswith("fsync"):
        writer = rig.Process(rig.LIBRARY)
        own = writer.must(f"os.open('{there}/file', os.O_RDWR)")
        writer.must(f"[os.pwrite({own}, b'old', 0), os.fsync({own})]")
        m.isolate(1)
        has_returned = writer.ask(f"os.pwrite({own}, b'new', 0)") == 3
        m.kill(1)
        time.sleep(6)
        synced, held = user.ask(f"os.fsync({fd})"), rig.contents(f"{here}/file")
        return (
            not has_returned or synced == "EIO" or held == b"new",
            f"write returned: {has_returned}, fsync: {synced or 'success'}, the file holds {held}",
        )
    else:
        os.unlink(f"{there}/file")
        time.sleep(6)
        got, right = user.ask(read), b"old"
    return got == right, f"got {got}, and right is {right}"


rig.main(case, "etcd etcdctl nsenter")
