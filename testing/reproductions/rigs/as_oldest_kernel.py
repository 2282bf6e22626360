#!/usr/bin/env python3
"""Runs a command without the features that a node uses if it can, and that Linux 6.12 lacks. A seccomp filter fails them as that kernel does.

Usage: as_oldest_kernel.py COMMAND...
It is for x86-64. scripts/with-oldest-kernel boots the real kernel, but is much slower.
"""

import ctypes
import errno
import os
import struct
import sys

LOAD, JUMP_IF_EQUAL, AND, RETURN = 0x20, 0x15, 0x54, 0x06
FAIL, ALLOW = 0x50000, 0x7FFF0000
# The system call, which of its arguments to look at, a mask and a value for that, and the error.
MISSING = {
    "SO_PASSRIGHTS": (54, 2, 0xFFFFFFFF, 83, errno.ENOPROTOOPT),
    "PIDFD_GET_INFO": (16, 1, 0xFFFF, 0xFF0B, errno.ENOTTY),
    "AT_HANDLE_CONNECTABLE": (303, 4, 2, 2, errno.EINVAL),
}


def hide_newer_features() -> None:
    """Applies to this thread, and to all that it starts."""
    steps = []
    for call, argument, mask, value, error in MISSING.values():
        steps += [(LOAD, 0, 0, 0), (JUMP_IF_EQUAL, 0, 4, call), (LOAD, 0, 0, 16 + 8 * argument)]
        steps += [(AND, 0, 0, mask), (JUMP_IF_EQUAL, 0, 1, value), (RETURN, 0, 0, FAIL | error)]
    steps.append((RETURN, 0, 0, ALLOW))
    code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *step) for step in steps))
    set_seccomp, filter_mode = 22, 2
    if ctypes.CDLL(None).prctl(set_seccomp, filter_mode, struct.pack("HP", len(steps), ctypes.addressof(code)), 0, 0):
        sys.exit("cannot install the filter: run as root")


if __name__ == "__main__":
    hide_newer_features()
    os.execvp(sys.argv[1], sys.argv[1:])
