#!/usr/bin/env python3
"""MF9. A mail server lives, but its queue of new IMAP connections is full when `watch.py` renews its own.

The servers are stand-ins, and the case steps through the watcher's rounds, so no clock plays a part.
Right: a session that was passed to that server lasts until the server counts as hung. Control: its queue has room.
"""

import contextlib
import os
import runpy
import socket

import rig

PORT = 143
WATCHER = runpy.run_path(str(rig.PROJECT / "examples/dovecot/watch.py"))
RENEWAL = WATCHER["RENEW_AFTER"]
LAST_ROUND = RENEWAL + WATCHER["HUNG_AFTER"] - 1


class Imap:
    def __init__(self, address: str) -> None:
        self.listener = socket.create_server((address, PORT), backlog=4)
        self.listener.setblocking(False)
        self.links: list[socket.socket] = []

    def accept(self) -> None:
        with contextlib.suppress(BlockingIOError):
            while True:
                self.links.append(self.listener.accept()[0])

    def answer(self) -> None:
        for link in self.links:
            with contextlib.suppress(OSError):
                if link.recv(4096, socket.MSG_DONTWAIT):
                    link.send(b"w OK\r\n")


def is_acknowledged() -> bool:
    return all(line.split()[1] == "0" for line in rig.must("ss -Htn state established").splitlines())


class Master:
    """Lets the servers take their turn where the watcher would sleep."""

    def __init__(self) -> None:
        self.own, self.other, self.rounds = Imap("127.0.0.1"), Imap("127.0.0.2"), 0
        self.session = socket.create_connection(("127.0.0.2", PORT))
        self.crowd: list[socket.socket] = []

    def poll(self, _: int) -> bool:
        rig.until("the questions to arrive", is_acknowledged)
        self.own.accept()
        if not self.crowd:
            self.other.accept()
        self.own.answer()
        self.other.answer()
        if self.rounds == RENEWAL - 1 and not rig.CONTROL:
            self.crowd = [socket.create_connection(("127.0.0.2", PORT)) for _ in range(5)]
            rig.until("a full queue", lambda: rig.must("ss -Hltn src 127.0.0.2").split()[1] == "5")
        rig.until("the answers to arrive", is_acknowledged)
        if self.rounds == LAST_ROUND or self.session.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR):
            return True
        self.rounds += 1
        return False


def case() -> tuple[bool, str]:
    os.environ.update(EMBERFS_NODE="1", EMBERFS_HOSTS="1=127.0.0.1,2=127.0.0.2")
    master = Master()
    WATCHER["watch"]([PORT], master)
    return master.rounds == LAST_ROUND, f"the session lasted for {master.rounds - RENEWAL} rounds after the renewal"


rig.main(case, "ss")
