#!/usr/bin/env python3
"""No fault. A process under the library opens a file with O_NOFOLLOW, and a child writes through that descriptor.

Right: a watch on the file's directory gets IN_MODIFY (or a rescan) on the writer's machine, as it does on another.
The control leaves out O_NOFOLLOW. Other VARIANTs lack that flag too, but the file is upgraded by its reserved name:
  long   the path has over 511 bytes
  moved  another machine has renamed a directory above the file since the open
  top    the same. Right: a watch on the mount's top hears of no write.
"""
import ctypes
import os
import struct
import time

import rig

libc = ctypes.CDLL(None)
SIGNS = {("0x2", "f"), ("0x100", ".emberfs-rescan")}


def watch(path):
    fd = libc.inotify_init1(os.O_NONBLOCK)
    rig.need(libc.inotify_add_watch(fd, path.encode(), 0x3CE) > 0, "no watch")
    return fd


def events(fd):
    try:
        data, found = os.read(fd, 65536), []
    except BlockingIOError:
        return []
    while data:
        _, mask, _, size = struct.unpack("iIII", data[:16])
        found.append((hex(mask), data[16 : 16 + size].rstrip(b"\0").decode()))
        data = data[16 + size :]
    return found


def case():
    (cluster := rig.Dev()).volume("v")
    kind = "plain" if rig.CONTROL else rig.VARIANT or "nofollow"
    below = "/v/up/d" + ("/" + "x" * 200) * 3 * (kind == "long")
    os.makedirs(cluster.mount(2) + below)
    rig.save(f"{cluster.mount(2)}{below}/f", b"x")
    job = rig.Process(rig.LIBRARY)
    fd = job.must(f"os.open('{cluster.mount(2)}{below}/f', os.O_WRONLY | os.O_APPEND | os.O_NOFOLLOW * {kind == 'nofollow'})")
    if kind in ("moved", "top"):
        os.rename(f"{cluster.mount(3)}/v/up", f"{cluster.mount(3)}/v/new")
        below = "/v/new/d"
    near, far = (watch(cluster.mount(node) + below) for node in (2, 3))

    def heard_before(marker, inotify):
        """The events up to that of a new file, which a third machine makes."""
        heard = []

        def has_come():
            rig.save(f"{cluster.mount(1)}{below}/{marker}", b"x")
            heard.extend(events(inotify))
            return any(name == marker for _, name in heard)

        rig.until(f"the event for {marker}", has_come)
        return heard

    # In its first half second a watch gets rescans in place of events.
    time.sleep(2), heard_before("first", near), heard_before("first", far)
    top = watch(cluster.mount(2)) if kind == "top" else None
    job.must(f"__import__('subprocess').check_call(['/bin/echo', 'mail'], stdout={fd})")
    job.must(f"(os.fsync({fd}), os.close({fd}))")
    rig.until("the other machine's event", lambda: SIGNS & set(events(far)))
    heard = heard_before("last", near)
    if kind == "top":
        written = [name for mask, name in events(top) if mask == "0x2" and name]
        return not written, f"the mount's top heard of writes to {written}"
    return bool(SIGNS & set(heard)), f"the writer's machine heard {heard}"


rig.main(case)
