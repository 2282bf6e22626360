#!/usr/bin/env python3
"""Servers are virtual machines, and get snapshots with their memory. They are rebooted, and the cluster confirms a message.
12 s later they are stopped, which raises their watermarks, and are reverted to the snapshots. etcd is sound throughout.

A snapshot is the node's frozen processes and their files. The rebooted server runs on a copy of those files, at the same address and path.
VARIANT is one of:
  behind  Servers 1 and 2 are reverted. Node 3 is down while the message is confirmed, and returns after the revert.
  up      The same servers. Node 3 is up throughout, and has the message.
  one     Only server 2 is reverted. Node 3 is cut off until then. Node 1 dies then, and returns 12 s later.

Right: the message is there, or the volume does not serve and `status` asks for `accept-loss`.
Control: the snapshots have only the disks, so the servers boot from them.
"""

import os
import re
import signal
import time

import images
import rig
from fleet import Fleet, send
from rig import CONTROL, VARIANT, WORK, must, run, until


def boot_copy(f, n):
    """Runs server n from a copy of its files, as the Fleet's node 10 + n."""
    must(f"ip link set v{n} down && mkdir held{n} && mv data{n}/* held{n} && cp -a held{n}/. data{n}/")
    k = 10 + n
    f.net[k] = pid = rig.spawn("unshare -n sleep 1000", f"net{k}").pid
    until("a namespace", lambda: os.readlink(f"/proc/{pid}/ns/net") != os.readlink("/proc/self/ns/net"))
    address = f.must(n, "ip -br link show eth0").split()[2]
    must(f"ip link add v{k} type veth peer name eth0 address {address} netns {pid} && ip link set v{k} master br0 up")
    f.must(k, f"ip link set lo up && ip addr add 10.9.0.{n}/24 dev eth0 && ip link set eth0 up")
    must(f"cp -a cluster/node/{n} cluster/node/{k}")
    text = re.sub(r"(?m)^(mount|pid_file|runtime_dir) = .*\n", "", f.config(n).read_text())
    f.config(k).write_text(f'mount = "{f.mount(k)}"\npid_file = "{WORK}/pid{k}"\nruntime_dir = "/dev/shm/run{k}"\n{text}')
    f.start(k)


def case():
    f = Fleet(3, trusts=lambda node: False, start=False)
    must("ip link set br0 address 02:00:00:00:00:01")  # Otherwise it changes with the bridge's ports.
    images.start(f, 1, 2, 3)
    f.volume("v"), rig.save("m1/v/early", b"early"), time.sleep(4)
    reverted, mount = ([2], "m1") if VARIANT == "one" else ([1, 2], "m11")
    if VARIANT == "one":
        f.deafen(3, 1, 2), f.mute(3, 1, 2)

    frozen = [pid for n in reverted for pid in f.pids(n)]
    send(frozen, signal.SIGSTOP), [boot_copy(f, n) for n in reverted]
    until("the rebooted servers", lambda: all(f.is_mounted(10 + n) for n in reverted))
    if VARIANT != "one":
        until("a healthy cluster", lambda: f.is_healthy(11, "--cluster"))
    if VARIANT == "behind":
        f.stop(3)
    until("the volume", lambda: rig.serves(f"{mount}/v"))
    rig.save(f"{mount}/v/message", images.MESSAGE)
    time.sleep(12), f.stop(*[10 + n for n in reverted])

    if VARIANT == "one":
        f.kill(1), f.heal(3)
    for n in reverted:
        must(f"ip link del v1{n} && rm -r data{n}/* && mv held{n}/* data{n} && ip link set v{n} up")
    if CONTROL:
        f.kill(*reverted), f.start(*reverted)
    else:
        send(frozen, signal.SIGCONT)
    if VARIANT == "one":
        time.sleep(12), f.start(1)
    if VARIANT == "behind":
        f.start(3)

    def is_reported():
        return any("accept-loss" in run(f"emberfs status m{n}")[1] for n in f.nodes)

    until("an outcome", lambda: is_reported() or rig.serves("m2/v"))
    time.sleep(8)
    print(run("emberfs status --cluster m2 | head -12")[1])
    rig.need(not any("has not loaded the map" in run(f"emberfs status m{n}")[1] for n in f.nodes), "a node lacks etcd")
    if is_reported() and not rig.serves("m2/v"):
        return True, "the loss is reported"
    found, state = rig.contents("m2/v/message"), "healthy" if f.is_well() else "not healthy"
    return found == images.MESSAGE, f"the volume serves, the cluster is {state}, and the message is {found}"


rig.main(case, "etcd etcdctl nft nsenter")
