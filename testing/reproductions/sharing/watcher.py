"""An inotify instance, for the cases about events."""

import ctypes
import os
import select
import struct

from rig import need


class Watcher:
    NAMES = "ACCESS MODIFY ATTRIB CLOSE_WRITE CLOSE_NOWRITE OPEN MOVED_FROM MOVED_TO CREATE DELETE DELETE_SELF MOVE_SELF - UNMOUNT OVERFLOW IGNORED".split()
    CHANGES = 0xFC6

    def __init__(self):
        self.libc, self.labels = ctypes.CDLL(None, use_errno=True), {}
        self.fd = self.libc.inotify_init1(os.O_NONBLOCK | os.O_CLOEXEC)

    def watch(self, path, label=None, mask=CHANGES):
        number = self.libc.inotify_add_watch(self.fd, path.encode(), mask)
        need(number >= 0, f"no watch on {path}: errno {ctypes.get_errno()}")
        self.labels[number] = label or os.path.basename(path)

    def events(self, first=2, quiet=0.3):
        """Each event as the watch's label, the kind and the name."""
        found = []
        while select.select([self.fd], [], [], quiet if found else first)[0]:
            data = os.read(self.fd, 1 << 16)
            while data:
                number, mask, _, length = struct.unpack_from("iIII", data)
                kind = "|".join(name for bit, name in enumerate(self.NAMES) if mask >> bit & 1)
                found.append((self.labels.get(number), kind, data[16 : 16 + length].rstrip(b"\0").decode()))
                data = data[16 + length :]
        return found
