#!/usr/bin/env python3
"""With TLS, and an etcd that keeps no user for each node. Server 2 dies, and is replaced as the runbook says, which revokes it.
Later the old server boots again.

Right: the revoked server changes nothing. The new server goes on running, and its process keeps its file and lock.
Control: the old server stays off. In variant `systemd` both are restarted as by the unit (Restart=on-failure, RestartSec=2), for 30 s.
In variant `degraded` node 3 is dead, and the new server leads the volume; it is started again after it has stopped.
"""

import os
import time

import rig
from fleet import Fleet
from rig import CONTROL, VARIANT, WORK, must, until


def replace_server(f):
    """The new server is machine 4 of the rig, and node 2 of the cluster."""
    f.net[4] = pid = rig.spawn("unshare -n sleep 1000", "net").pid
    until("a namespace", lambda: os.readlink(f"/proc/{pid}/ns/net") != os.readlink("/proc/self/ns/net"))
    must(f"ip link add v4 type veth peer name eth0 netns {pid} && ip link set v4 master br0 up")
    f.must(4, "ip link set lo up && ip addr add 10.9.0.4/24 dev eth0 && ip link set eth0 up")
    must(f"emberfs enroll 2 --dir cluster --out cluster/node/4 --address 10.9.0.4 --mount {WORK}/m4 --data-dir {WORK}/data4 "
         "--journal-mb 32 --cache-mb 32 --clock-runs-through-pauses", show=True)
    text = "".join(it for it in f.config(4).read_text().splitlines(True) if not it.startswith(("pid_file", "polling")))
    f.config(4).write_text(f'pid_file = "{WORK}/pid4"\npolling = "never"\n{text}')
    f.start(4)
    until("the replacement", lambda: f.is_mounted(4) and f.is_well())


def case():
    f = Fleet(3)
    f.volume("v")
    time.sleep(1), f.kill(2), replace_server(f)
    if VARIANT == "degraded":
        until("the move", lambda: rig.run("emberfs volume move m1/v --to 2")[0] == 0)
        f.kill(3)
        until("the volume", lambda: rig.serves("m1/v"))
    user = rig.Process()
    user.must("(fd := os.open('m4/v/box', os.O_WRONLY | os.O_APPEND | os.O_CREAT)), fcntl.flock(fd, fcntl.LOCK_EX), os.write(fd, b'A'), os.fsync(fd)")
    CONTROL or f.start(2)
    stops, end = 0, time.monotonic() + (30 if VARIANT == "systemd" else 10)
    while time.monotonic() < end and (VARIANT == "systemd" or f.is_up(4)):
        time.sleep(0.1)
        for n in (4,) if CONTROL else (2, 4):
            if VARIANT == "systemd" and not f.is_up(n):
                stops += n == 4
                time.sleep(2), f.start(n)
    stops += not f.is_up(4)
    answer = user.ask("os.write(fd, b'B'), os.fsync(fd)")
    print("--- new server", *f.log(4).splitlines()[-2:], "--- old server", *f.log(2).splitlines()[-4:], sep="\n")
    f.is_up(2) and f.kill(2)
    f.is_up(4) or f.start(4)
    serves = rig.eventually(lambda: rig.serves("m1/v"), 20)
    serves or print(rig.run("emberfs status m1")[1])
    return not stops and not rig.failed(answer), (
        f"the new server stopped {stops} times; its process's write gave {answer}; with the old one off and the new one up, the volume serves: {serves}")


rig.main(case, "etcd etcdctl nft nsenter")
