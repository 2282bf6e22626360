#!/usr/bin/env python3
"""Version 4. Server 2 is cut off, and a new one gets its files and address, as in case TC1d. The map names the new one.
The old server's link to node 1 returns, but not that to etcd. Node 3 rewrites and syncs a file, and both servers read it.

inherited: the old server is cut off from etcd alone, and keeps a session that the primary has inherited in a takeover.
           It is cut off from the rest just as the new one begins to read. Control: there has been no takeover.

Right: no read that begins after an fsync gives older bytes (promise 3). Control: the old server stays cut off.
"""

import contextlib
import os
import subprocess
import sys
import time

import rig
from fleet import Fleet
from rig import CONTROL, VARIANT, WORK, must, until

USER = """if True:
    import mmap, os, struct, sys, time
    synced, end = mmap.mmap(os.open("synced", os.O_RDWR), 8), time.time() + 20
    done = stale = errors = worst = 0
    while time.time() < end:
        least, fd = struct.unpack("q", synced)[0], None
        try:
            if sys.argv[1] == "m3":
                fd, now = os.open("m3/v/file", os.O_WRONLY), struct.pack("q", time.monotonic_ns())
                os.pwrite(fd, now, 0), os.fsync(fd)
                synced[:] = now
                time.sleep(0.3)
            else:
                fd = os.open(sys.argv[1] + "/v/file", os.O_RDONLY)
                stale += struct.unpack("q", os.pread(fd, 8, 0))[0] < least
            done += 1
        except OSError:
            errors += 1
        fd is None or os.close(fd), time.sleep(0.002)
    print(stale, done, errors)"""


def replace(f):
    f.must(2, "ip addr flush dev eth0 && ip addr add 10.9.0.22/24 dev eth0")
    f.net[4] = pid = rig.spawn("unshare -n sleep 1000", "net").pid
    until("a namespace", lambda: os.readlink(f"/proc/{pid}/ns/net") != os.readlink("/proc/self/ns/net"))
    must(f"ip link add v4 type veth peer name eth0 netns {pid} && ip link set v4 master br0 up && ip neigh flush all")
    f.must(4, "ip link set lo up && ip addr add 10.9.0.2/24 dev eth0 && ip link set eth0 up")
    must("cp -a cluster/node/2 cluster/node/4")
    text = f.config(4).read_text()
    for name in "pid", "m", "data":
        text = text.replace(f"{WORK}/{name}2", f"{WORK}/{name}4")
    f.config(4).write_text(text)
    f.start(4)


def replace_beside_a_session(f):
    reads = []

    def read():
        while True:
            with contextlib.suppress(OSError):
                reads.append((time.monotonic(), rig.contents("m2/v/file")))
            time.sleep(0.01)

    def has_read_since(since):
        return lambda: any(began > since and found for began, found in reads[-9:])

    def await_read():
        until("a read on the old server", has_read_since(time.monotonic()))

    rig.background(read), await_read()
    if not CONTROL:
        old = f.daemon(1)
        f.reload(1), until("a new daemon", lambda: f.daemon(1) not in ([], old) and f.is_well())
    await_read(), f.deafen(2, 100), f.mute(2, 100), replace(f)
    until("the replacement", lambda: f.is_mounted(4))
    rig.eventually(has_read_since(time.monotonic()), 1), f.deafen(2, 1, 3), f.mute(2, 1, 3)
    until("a read on the new server", lambda: rig.run("cat m4/v/file")[0] == 0)
    until("a write", lambda: rig.run("printf rewritten | dd of=m3/v/file conv=notrunc,fsync")[0] == 0)
    synced = time.monotonic()
    time.sleep(4)
    stale = sum(began > synced and found == bytes(8) for began, found in reads)
    return not stale, f"the old server gave {stale} stale reads"


def case():
    f = Fleet(3)
    f.volume("v")
    rig.save("m1/v/file", bytes(8)), rig.save("./synced", bytes(8))
    if VARIANT == "inherited":
        return replace_beside_a_session(f)
    f.deafen(2, 1, 3, 100), f.mute(2, 1, 3, 100)
    replace(f), time.sleep(5)
    until("the replacement", lambda: f.is_mounted(4) and f.is_well())
    if not CONTROL:
        f.heal(2), f.deafen(2, 100), f.mute(2, 100)
    users = {it: subprocess.Popen([sys.executable, "-c", USER, it], stdout=subprocess.PIPE) for it in ("m2", "m4", "m3")}
    said = {name: [*map(int, it.communicate()[0].split())] for name, it in users.items()}
    return not said["m2"][0] + said["m4"][0], f"[stale, done, failed]: old server {said['m2']}, new {said['m4']}, writer {said['m3']}; both run: {f.is_up(2) and f.is_up(4)}"


rig.main(case, "etcd etcdctl nft nsenter")
