#!/usr/bin/env python3
"""BIN SCRATCH [lock] [table]: node 4 is cut off from w's primary, is stopped in good order with SIGTERM, and is back at once with an empty runtime directory.
By default it has lost a leased write, and an fsync on node 2 that waits for the lease must fail. With `lock`, a holder of a lock in v has a write to w
on its way, which must not land under the next holder. Control: `table` keeps the runtime directory."""
import fcntl
import os
import re
import socket
import subprocess
import sys
import threading
import time

from operated import Etcd, Operated, check
from rig import connect_library, must, save


def background(work, *args): threading.Thread(target=work, args=args, daemon=True).start()

class Link:
    """Relays between two nodes. A cut holds the bytes back, and `heal` can drop them with their connections."""
    def __init__(self, *nodes):
        self.is_open, self.era = threading.Event(), 0
        self.is_open.set()
        for n in nodes: background(self.accept, socket.create_server(("127.0.0.1", 7500 + n)), 7400 + n)
    def accept(self, listener, to):
        while near := listener.accept()[0]:
            try: far = socket.create_connection(("127.0.0.1", to))
            except OSError: near.close(); continue
            background(self.relay, near, far, self.era), background(self.relay, far, near, self.era)
    def relay(self, source, sink, era):
        try:
            while (data := source.recv(65536)) and self.is_open.wait() and era == self.era: sink.sendall(data)
            sink.shutdown(socket.SHUT_RDWR)
        except OSError: pass
    def heal(self, drop): self.era += drop; self.is_open.set()

def case():
    must("mount -t tmpfs t /dev/shm")
    c, link = Operated(Etcd(), 4), Link(1, 4)
    for n, other in (1, 4), (4, 1):
        text = open(c.config(n)).read().replace("[peers]\n", "")
        open(c.config(n), "w").write(f'{text}\n[peers]\n{other} = "127.0.0.1:{7500 + other}"\n')
    for n in c.nodes:  # as on bare metal, where leases are used
        text = re.sub(r"(?m)^clock_runs.*\n", "", open(c.config(n)).read())
        open(c.config(n), "w").write("clock_runs_through_pauses = true\n" + text)
    c.start(), c.wait_healthy()
    must("emberfs volume create --primary 2 --replicas 1,3 m1/v; emberfs volume create --primary 1 --replicas 2,3 m1/w"), c.wait_healthy()
    must("emberfs volume move m1 --to 2 || true")  # Node 4 can then reach the root volume throughout.
    save("m1/v/lock", b""), save("m1/w/data", b"old")
    def reboot():
        c.running.pop(4).wait()
        print(f"node 4 stopped after {time.time() - began:.1f} s")
        if "table" not in sys.argv: must("rm -rf run4")  # It is in /dev/shm or /run, which a reboot empties.
        if "lock" not in sys.argv: link.heal(drop=True)
        c.start(4)
        while not os.path.exists("m4/v/lock" if "lock" in sys.argv else "m4/w/data"): time.sleep(0.01)
    if "lock" in sys.argv:
        holder = subprocess.Popen([sys.executable, "-c", "import os, fcntl\nl = os.open('m4/v/lock', 2); fcntl.flock(l, fcntl.LOCK_EX); d = os.open('m4/w/data', 2)\n"
                                   "print(flush=True); input(); os.pwrite(d, b'new', 0)"], stdin=-1, stdout=-1, stderr=subprocess.DEVNULL, bufsize=0)
        holder.stdout.readline()
        lock = os.open("m1/v/lock", os.O_RDWR)
        time.sleep(1.5)
        began = time.time()
        c.running[4].terminate(), time.sleep(0.9), link.is_open.clear(), holder.stdin.write(b"\n"), background(reboot)
        fcntl.flock(lock, fcntl.LOCK_EX)
        got, first = time.time() - began, open("m1/w/data", "rb").read()
        link.heal(drop=False), time.sleep(3)
        second = open("m1/w/data", "rb").read()
        print(f"the lock passed after {got:.1f} s; its new holder read {first}, and later {second}")
        return ["the old holder's write landed under the next holder's lock"] * (first != second)
    connect_library("m4/w")
    other = subprocess.Popen(["emberfs", "exec", "--", sys.executable, "-c", "import os\nd = os.open(os.path.abspath('m2/w/data'), 2); print(flush=True); input()\n"
                              "try: print(os.fsync(d) or 'returned 0', flush=True)\nexcept OSError as error: print(error.strerror, flush=True)"], stdin=-1, stdout=-1, bufsize=0)
    other.stdout.readline()
    writer = os.open("m4/w/data", os.O_WRONLY | os.O_APPEND)
    time.sleep(1.5)
    for _ in range(6): time.sleep(0.4), os.write(writer, b"a"), os.fsync(writer)
    link.is_open.clear(), os.write(writer, b"LAST")  # returns under the lease
    began = time.time()
    c.running[4].terminate(), background(reboot)
    other.stdin.write(b"\n")
    outcome = other.stdout.readline().decode().strip()
    data = open("m2/w/data", "rb").read()
    print(f"fsync on node 2: {outcome} after {time.time() - began:.1f} s, and the file has {data}")
    return ["the fsync succeeded, but a write that had returned before it began is lost"] * (outcome == "returned 0" and b"LAST" not in data)

check(case)
