#!/usr/bin/env python3
"""With TLS. Node 3 leads, and servers 1 and 2 are cut off together from it and from etcd. The operator takes 2 for dead, and replaces
it as the runbook says, which revokes it. Node 3 and the new node 2 confirm mail. Then the network heals, while mail arrives on node 1.

The way to etcd returns 6 s before the other links. In the variant `revoked`, it does so only for the old server 2.

Right: no confirmed message is lost. The control switches the old server 2 off before the network heals.
"""

import os
import time

import rig
from fleet import Fleet
from rig import WORK, must, until

VOLUMES = [f"v{number}" for number in range(6)]


def replace_server(f):
    """The new server is machine 4 of the rig, and node 2 of the cluster."""
    f.net[4] = pid = rig.spawn("unshare -n sleep 1000", "net").pid
    until("a namespace", lambda: os.readlink(f"/proc/{pid}/ns/net") != os.readlink("/proc/self/ns/net"))
    must(f"ip link add v4 type veth peer name eth0 netns {pid} && ip link set v4 master br0 up")
    f.must(4, "ip link set lo up && ip addr add 10.9.0.4/24 dev eth0 && ip link set eth0 up")
    must(f"emberfs enroll 2 --dir cluster --out cluster/node/4 --address 10.9.0.4 --mount {WORK}/m4 --data-dir {WORK}/data4 "
         "--journal-mb 32 --cache-mb 32 --clock-runs-through-pauses", show=True)
    text = "".join(it for it in f.config(4).read_text().splitlines(True) if not it.startswith(("pid_file", "polling")))
    f.config(4).write_text(f'runtime_dir = "/dev/shm/machine4"\npid_file = "{WORK}/pid4"\npolling = "never"\n{text}')
    f.start(4)


def case():
    f = Fleet(3)
    f.volume(*VOLUMES, primary=3, replicas="1,2")
    for n in 1, 2:
        f.deafen(n, 100), f.mute(n, 100)
    for n in 1, 2:
        f.deafen(n, 3, 4), f.mute(n, 3, 4)
    time.sleep(5)
    replace_server(f)
    until("the volumes", lambda: all(rig.serves(f"m3/{it}") for it in VOLUMES), 25)
    mail = [f"{volume}/{i}" for volume in VOLUMES for i in range(20)]
    for name in mail:
        rig.save(f"m3/{name}", name.encode())
    if rig.CONTROL:
        f.kill(2)
    end = time.monotonic() + 6

    def deliver(volume):
        while time.monotonic() < end:
            name = f"{volume}/late-{time.monotonic_ns()}"
            try:
                rig.save(f"m1/{name}", name.encode())
                mail.append(name)
            except OSError:
                pass
            time.sleep(0.02)

    writers = [rig.background(deliver, it) for it in VOLUMES]
    for n in (2,) if rig.VARIANT == "revoked" else (1, 2):
        f.must(n, 'nft "flush chain ip f i; flush chain ip f o; add rule ip f i ip saddr 10.9.0.3-10.9.0.4 drop"')
    time.sleep(6)
    f.heal()
    [it.join() for it in writers], time.sleep(4)
    rig.eventually(lambda: all(rig.serves(f"m3/{it}") for it in VOLUMES), 20)
    up = [it for it in VOLUMES if rig.serves(f"m3/{it}")]
    lost = sum(name.split("/")[0] in up and rig.contents(f"m3/{name}") != name.encode() for name in mail)
    return not lost and up == VOLUMES, f"{lost} of {len(mail)} confirmed messages are lost; {len(up)} of {len(VOLUMES)} volumes serve"


rig.main(case, "etcd etcdctl nft nsenter")
