#!/usr/bin/python3 -B
"""restart-tears-a-sendfile.py BINARIES NEW_SCRATCH_DIRECTORY reload|control

On the bare mount, one `sendfile` of nearly 1 MiB waits for its socket while its daemon is reloaded, and another machine
overwrites the file with one write. What the call sends must be one version of the file. The control has no reload."""
import os
import socket
import sys

from rig import emberfs, eventually, fork
from small import Small, check

SIZE = (1 << 20) - 4096


def send(path: str, to: socket.socket) -> None:
    os.sendfile(to.fileno(), os.open(path, os.O_RDONLY), 0, SIZE)


def case() -> str | None:
    cluster = Small()
    cluster.allow_reloads(2)
    writer = os.open(cluster.mount(1) + "/file", os.O_WRONLY | os.O_CREAT | os.O_SYNC)
    os.pwrite(writer, b"a" * SIZE, 0)
    ours, theirs = socket.socketpair()
    theirs.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 4096)
    fork(send, cluster.mount(2) + "/file", theirs)
    theirs.close()
    sent = ours.recv(1)
    if sys.argv[3] == "reload":
        old = cluster.pids(2)["daemon"]
        os.kill(old, 15)
        assert eventually(lambda: cluster.pids(2).get("daemon", old) != old, 30)
        assert eventually(lambda: not emberfs("status", cluster.mount(2)).returncode, 30)
    os.pwrite(writer, b"b" * SIZE, 0)
    sent += ours.makefile("rb").read()
    if len(set(sent)) == 1:
        return None
    return f"one call sent {sent.count(b'a')} bytes of one write and {sent.count(b'b')} of the next"


check(case)
