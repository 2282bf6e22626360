#!/usr/bin/env python3
"""On node 4 a worker has a file open in volume b. A dispatcher takes a flock in volume a. A short job of the worker's writes to the file, and exits.
The dispatcher then hands the lock's descriptor to the worker over a socket, and the worker starts a job that writes through the worker's descriptor.
Node 4 is cut off from volume a's nodes. Node 6 takes the lock and syncs a record. Then the job writes.
Right: node 6's record is still there. Control: there is no earlier job. Variant `whole`: node 4 is cut off from all, and the job writes after that has healed.
`own`: the worker makes the earlier write itself."""

import socket
import subprocess
import sys
import time

import rig
from fleet import Fleet

WORKER = """
import os, socket, subprocess, sys
link, fd = socket.socket(fileno=int(sys.argv[2])), os.open(sys.argv[1], os.O_RDWR)
link.send(b"1")
order = link.recv(1)
if order == b"j":
    subprocess.run(["echo", "early"], stdout=fd, check=True)
if order == b"o":
    os.write(fd, b"early")
os.lseek(fd, 0, 0)
link.send(b"2")
lock = socket.recv_fds(link, 1, 1)
job = subprocess.Popen(["cat"], stdout=fd)
link.send(b"3")
sys.exit(job.wait())
"""


def case():
    f = Fleet(6)
    f.volume("a"), f.volume("b", primary=5, replicas="4,6")
    rig.save("m6/a/lock", b""), rig.save("m6/b/file", b"")
    link, far_end = socket.socketpair()
    worker = subprocess.Popen([sys.executable, "-S", "-c", WORKER, "m4/b/file", str(far_end.fileno())], stdin=subprocess.PIPE, stderr=subprocess.PIPE, pass_fds=[far_end.fileno()])
    link.recv(1)
    dispatcher = rig.Process()
    dispatcher.must("(socket := __import__('socket')) and 0")
    (server := socket.socket(socket.AF_UNIX)).bind("dispatch"), server.listen()
    dispatcher.must("(lock := os.open('m4/a/lock', os.O_RDWR), fcntl.flock(lock, fcntl.LOCK_EX), (to := socket.socket(socket.AF_UNIX)).connect('dispatch'))")
    socket.send_fds(server.accept()[0], [b"l"], [link.fileno()])
    link.send(b"-" if rig.CONTROL else b"o" if rig.VARIANT == "own" else b"j"), link.recv(1)
    time.sleep(1)
    dispatcher.must("socket.send_fds(socket.socket(fileno=socket.recv_fds(to, 1, 1)[1][0]), [b'l'], [lock]), os.close(lock)")
    rig.need(link.recv(1) == b"3", "the worker has failed")
    other = rig.Process()
    lock = other.must("os.open('m6/a/lock', os.O_RDWR)")
    take = f"fcntl.flock({lock}, fcntl.LOCK_EX | fcntl.LOCK_NB)"
    rig.need(other.ask(take) == "EAGAIN", "the lock is not held")
    f.cut(4, 1, 2, 3, *(5, 6) * (rig.VARIANT == "whole"))
    rig.until("the lock to pass on", lambda: other.ask(take) is None)
    rig.until("the record", lambda: not rig.failed(other.ask("(fd := os.open('m6/b/file', os.O_RDWR), os.write(fd, b'synced'), os.fsync(fd))")))
    if rig.VARIANT == "whole":
        f.heal()
        rig.until("the node's return", lambda: rig.serves("m4/a") and rig.serves("m4/b"))
    said = worker.communicate(b"stale!")[1]
    found = rig.contents("m6/b/file")
    return found == b"synced", f"`cat` said {said}, and the file has {found}"


rig.main(case, "etcd etcdctl nft nsenter")
