#!/usr/bin/env python3
"""A restore into a directory that is not root's on a local disk.

VARIANT `flags`: its file system refuses the flags of `renameat2`, as NFS and CephFS do. `links`: it has no hard links either.
A seccomp filter on the one command stands in for those. The control's filter is for a flag that nobody uses.
VARIANT `read-only`: an ordinary user repeats the restore, and the backup's directories have modes that shut their owner out. In the control they do not.
Right: every message is restored, and the directories have their modes.
"""

import ctypes
import os
import struct
import subprocess

import rig
from plant import REPO, deliver, found_below, say
from rig import CONTROL, VARIANT, must

RENAMEAT2, LINKAT = {"x86_64": (316, 265), "aarch64": (276, 37)}[os.uname().machine]
LOAD, IF_EQUAL, IF_ANY_BIT, RETURN = 0x20, 0x15, 0x45, 0x06
ERRNO, ALLOW = 0x50000, 0x7FFF0000


def install_filter():
    no_links = [(IF_EQUAL, 0, 1, LINKAT), (RETURN, 0, 0, ERRNO | 1)] * (VARIANT == "links")
    no_flags = [(IF_EQUAL, 0, 3, RENAMEAT2), (LOAD, 0, 0, 48), (IF_ANY_BIT, 0, 1, 4 if CONTROL else 7), (RETURN, 0, 0, ERRNO | 22)]
    steps = [(LOAD, 0, 0, 0), *no_links, *no_flags, (RETURN, 0, 0, ALLOW)]
    code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *it) for it in steps))
    assert ctypes.CDLL(None).prctl(22, ctypes.c_ulong(2), struct.pack("HP", len(steps), ctypes.addressof(code)), 0, 0) == 0


def case():
    home = rig.Dev(journal_mb=32).mount(1) + "/kim"
    mail = deliver(f"{home}/cur", 3, "a") | deliver(f"{home}/closed", 3, "b")
    modes = "755 755 755" if CONTROL or VARIANT != "read-only" else "555 555 0"
    for name, mode in zip([".", "cur", "closed"], modes.split(), strict=True):
        os.chmod(f"{home}/{name}", int(mode, 8))
    must(f"emberfs backup init {REPO} && emberfs backup run {home} {REPO} && mkdir own && chown -R 65534 own repo key")
    line = f"emberfs backup restore /kim --into own/out {REPO}"
    if VARIANT == "read-only":
        line = f"setpriv --reuid 65534 --regid 65534 --clear-groups {line}"
        must(f"{line} && rm own/out/cur/a0 own/out/closed/b0")
        code, _ = say(f"{line} --overwrite")
    else:
        code = subprocess.call(line.split(), preexec_fn=install_filter)
    found = code, found_below("own/out", mail), len(must("find own -type f").split()), must("cd own/out && echo $(stat -c %a . cur closed)")
    return found == (0, 6, 6, modes), "exit code %d, %d of 6 messages in %d files, and the modes %s" % found


rig.main(case, "setpriv")
