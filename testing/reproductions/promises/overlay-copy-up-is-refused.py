#!/usr/bin/python3 -B
"""overlay-copy-up-is-refused.py BINARIES NEW_SCRATCH_DIRECTORY [anothers | idmapped]

A directory of the mount is the lower layer of an overlay. Root without capabilities, as in a container that drops them all,
changes the mode of its own file of mode 000. That must succeed, as it does with a lower layer on tmpfs.
With `anothers`, it opens for writing a file of mode 622 that another user owns.
With `idmapped`, an ordinary user does that, on nodes with `idmapped_mounts`."""
import ctypes
import os
import struct
import subprocess
import sys

from rig import exit_status, fork
from small import Small, check

IS_IDMAPPED = sys.argv[3:] == ["idmapped"]
IS_ANOTHERS = sys.argv[3:] == ["anothers"] or IS_IDMAPPED


def change_mode(path):
    if IS_IDMAPPED:
        os.chdir(os.path.dirname(path))
        os.setuid(1002)
        path = "file"
    version_3 = 0x20080522
    assert not ctypes.CDLL(None).capset(struct.pack("II", version_3, 0), bytes(24))
    os.close(os.open(path, os.O_WRONLY)) if IS_ANOTHERS else os.chmod(path, 0o600)


def errno_with(lower, top):
    for directory in lower, top + "/upper", top + "/work", top + "/merged":
        os.makedirs(directory)
    with open(lower + "/file", "w") as file:
        file.write("secret")
    if IS_ANOTHERS:
        os.chown(lower + "/file", 1001, 1001)
    os.chmod(lower + "/file", 0o622 if IS_ANOTHERS else 0)
    options = f"lowerdir={lower},upperdir={top}/upper,workdir={top}/work"
    subprocess.run(["mount", "-t", "overlay", "-o", options, "overlay", top + "/merged"], check=True)
    return exit_status(fork(change_mode, top + "/merged/file"), 60)


def case():
    cluster = Small("--idmapped-mounts") if IS_IDMAPPED else Small()
    local = cluster.dir + "/local"
    os.mkdir(local)
    subprocess.run(["mount", "-t", "tmpfs", "tmpfs", local], check=True)
    assert errno_with(local + "/lower", local + "/control") == 0
    errno = errno_with(cluster.mount(2) + "/lower", local + "/case")
    assert errno is not None, "the call hung"
    return errno and f"the call gave: {os.strerror(errno)}"


check(case)
