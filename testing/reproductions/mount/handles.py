"""File handles, as an NFS server takes them."""

import ctypes
import struct

from rig import need

LIBC = ctypes.CDLL(None, use_errno=True)
AT_FDCWD = -100


def handle_of(path: str) -> bytes:
    handle = ctypes.create_string_buffer(struct.pack("Ii", 128, 0) + bytes(128))
    need(LIBC.name_to_handle_at(AT_FDCWD, path.encode(), handle, ctypes.byref(ctypes.c_int()), 0) == 0, f"no handle for {path}")
    return handle.raw
