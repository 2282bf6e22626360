#!/usr/bin/env python3
"""An NFS server names files by handles. These once gave ESTALE as soon as the kernel had forgotten the inode.

Right: the handle of a live file, link or directory opens it after its node has restarted, and on another node, whose kernel
has never seen it. A directory has its present path, even inside nested volumes and after a move. The handle of a removed
file gives ESTALE although its name is in use again, and so do an invented one and another cluster's.
A handle grants no right to read or write. An outage does not make a file's handle stale.
"""

import ctypes
import errno
import os
import struct
from pathlib import Path

from handles import LIBC, handle_of
from rig import Dev, Enrolled, main, must, need

PR_SET_KEEPCAPS, CAP_DAC_READ_SEARCH = 8, 2
FILES = ["top", "a/outer/x/file", "a/outer/x/inner/y/z/file"]
DIRECTORIES = ["a/outer/x/inner/y/z", "a/outer/x/inner", "a/outer/x", "a/outer", "a", "a/second", "a/outer/x/inner/old/deep"]


def invented(node_id: int, generation: bytes) -> bytes:
    return struct.pack("IiII", 12, 0x81, node_id >> 32, node_id & 0xFFFFFFFF) + generation


def use(mount: str, handle: bytes, work=lambda fd: "opened", flags: int = os.O_RDONLY) -> object:
    """What `work` makes of the handle's descriptor, or the name of the error."""
    top = os.open(mount, os.O_RDONLY)
    fd = LIBC.open_by_handle_at(top, handle, flags)
    error = ctypes.get_errno()
    os.close(top)
    if fd < 0:
        return errno.errorcode[error]
    try:
        return work(fd)
    finally:
        os.close(fd)


def use_as_stranger(mount: str, handle: bytes, flags: int, capabilities: int) -> str:
    reader, writer = os.pipe()
    if (child := os.fork()) == 0:
        LIBC.prctl(PR_SET_KEEPCAPS, 1, 0, 0, 0)
        os.setgroups([]), os.setgid(4242), os.setuid(4242)
        LIBC.capset(struct.pack("Ii", 0x20080522, 0), struct.pack("6I", capabilities, capabilities, 0, 0, 0, 0))
        os.write(writer, str(use(mount, handle, flags=flags)).encode())
        os._exit(0)
    os.close(writer), os.waitpid(child, 0)
    return os.read(reader, 100).decode()


def case() -> tuple[bool, str]:
    cluster = Dev()
    one, two, three = map(cluster.mount, (1, 2, 3))
    must(f"mkdir {one}/a")
    cluster.volume("a/outer", "a/second")
    must(f"mkdir {one}/a/outer/x")
    cluster.volume("a/outer/x/inner")
    inner = f"{one}/a/outer/x/inner"
    must(f"cd {inner} && mkdir -p y/z old/deep gone && ln -s target link && touch removed && install -m 600 /dev/null private")
    for name in FILES:
        Path(one, name).write_text(name)
    handles = {name: handle_of(f"{two}/{name}") for name in FILES + DIRECTORIES}
    handles |= {name: handle_of(f"{two}/a/outer/x/inner/{name}") for name in ("link", "removed", "gone", "private")}
    volume = os.stat(inner).st_ino >> 44 << 44
    must(f"cd {inner} && mv old y/new && rm removed && rmdir gone && touch removed && mkdir gone && sync .")
    cluster.allow_reloads(2)

    wrong = []

    def expect(what: str, found: object, right: object) -> None:
        wrong.extend([f"{what}: {found!r}, not {right!r}"] * (found != right))

    for mount in two, three:
        for name in FILES:
            expect(name, use(mount, handles[name], lambda fd: os.read(fd, 100).decode()), name)
        for name in DIRECTORIES:
            path = f"{mount}/{name.replace('old', 'y/new')}"
            expect(name, use(mount, handles[name], lambda fd: os.readlink(f"/proc/self/fd/{fd}")), path)
        expect("link", use(mount, handles["link"], lambda fd: os.readlink("", dir_fd=fd), os.O_PATH), "target")
        for name in "removed", "gone":
            expect(name, use(mount, handles[name]), "ESTALE")
        # An unused number in a volume, a volume that does not exist, and the node's own pseudo files and phantoms.
        for node_id in volume | 1 << 43, 4242 << 44 | 1, 0xFFFFF << 44 | 1, 0xFFFFF << 44 | 1 << 42 | 1:
            generation = bytes(4) if node_id >> 44 == 0xFFFFF else handles["top"][16:20]
            expect(f"node id {node_id:#x}", use(mount, invented(node_id, generation)), "ESTALE")
        expect("a write by a reader", use_as_stranger(mount, handles["private"], os.O_WRONLY, 1 << CAP_DAC_READ_SEARCH), "EACCES")
        expect("a read by a reader", use_as_stranger(mount, handles["private"], os.O_RDONLY, 1 << CAP_DAC_READ_SEARCH), "opened")
        expect("a read by anybody", use_as_stranger(mount, handles["private"], os.O_RDONLY, 0), "EPERM")

    Path(inner, "cached").write_text("kept")
    with open(f"{two}/a/outer/x/inner/cached") as kept:
        cached = handle_of(kept.name)
        must(f"rm {inner}/cached")
        expect("a removed file whose inode is cached", use(two, cached), "ESTALE")
        expect("the same through /proc", Path(f"/proc/self/fd/{kept.fileno()}").read_text(), "kept")

    def append_elsewhere(fd: int) -> tuple[int, bytes]:
        must(f"printf ' two' >>{one}/top")
        os.write(fd, b" three"), os.fsync(fd)
        return os.lseek(fd, 0, os.SEEK_END), Path(one, "top").read_bytes()

    expect("appends", use(two, handles["top"], append_elsewhere, os.O_RDWR | os.O_APPEND), (13, b"top two three"))

    Path(inner, "unreachable").touch()
    unreachable = handle_of(f"{inner}/unreachable")
    top = os.open(two, os.O_RDONLY)
    cluster.fault("kill 1"), cluster.fault("kill 3")
    is_stale = LIBC.open_by_handle_at(top, unreachable, os.O_PATH) < 0 and ctypes.get_errno() == errno.ESTALE
    expect("a live file is called stale in an outage", is_stale, False)

    other = Enrolled()
    for node in 1, 2, 3:
        other.enroll(node)
    need(other.start(1, 2, 3), "no second cluster")
    Path(other.mount(1), "stranger").touch()
    foreign = invented(os.stat(f"{other.mount(1)}/stranger").st_ino, handles["top"][16:20])
    for node in 1, 2:
        expect("another cluster's handle", use(other.mount(node), foreign), "ESTALE")
    return not wrong, "; ".join(wrong) or "every answer is right"


main(case)
