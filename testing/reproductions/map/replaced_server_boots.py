#!/usr/bin/env python3
"""Server 2 dies, a new one takes its number, and the old one boots again.

plaintext: the cluster has no TLS, and the new server is enrolled at a new address.
renew:     it is enrolled at a new address with `--renew`, which leaves the old certificate valid.
copied:    it gets the old one's files and address, as by a host name.
hidden:    as `copied`, but the old server cannot reach the new one as it boots, nor node 3. Node 1 hears only the old one.
resumed:   as `hidden`, but the old server was only paused, and reaches only node 1 when it resumes.

Right: `enroll` refuses, or the old server does not start. Otherwise each can complete a quorum in a partition.
One that is hidden or resumes loses no confirmed message, with the network split between {1, old 2} and {new 2, 3, etcd}.
After a hidden one's start, only one of the two goes on running. One that resumes does not stop the new one.
A server that stops for this reason exits with a code on which the unit does not restart it (AS2).
"""

import os
import signal
import time
from pathlib import Path

import rig
from fleet import Fleet, send
from rig import VARIANT, WORK, must, run, until

UNIT = Path(__file__).parents[3] / "packaging/systemd/emberfs.service"


def deliver(mount, confirmed):
    end = time.monotonic() + 6
    while time.monotonic() < end:
        name = f"v/{os.urandom(8).hex()}"
        try:
            rig.save(f"{mount}/{name}", name.encode())
            confirmed.append(name)
        except OSError:
            pass
        time.sleep(0.1)


def stays_off(f, n):
    final = f"\nRestartPreventExitStatus={f.process[n].poll()}\n"
    return "another server runs this node" in f.log(n) and final in UNIT.read_text()


def split(f):
    f.deafen(1, 2, 3, 100), f.mute(1, 2, 3, 100), f.mute(2, 2, 3, 100)
    send(f.pids(2), signal.SIGCONT)
    confirmed = []
    deliver(f.mount(1), confirmed)
    if VARIANT == "resumed" and not f.is_up(4):
        return False, "the new server has stopped"
    if f.is_up(4):
        until("a takeover", lambda: rig.serves(f"{f.mount(3)}/v"))
    f.kill(2), f.heal()
    until("one primary", lambda: all(rig.serves(f"{f.mount(n)}/v") for n in (1, 3)))
    lost = sum(rig.contents(f"{f.mount(3)}/{name}") != name.encode() for name in confirmed)
    return not lost, f"{lost} of {len(confirmed)} confirmed messages are lost"


def boot_hidden(f):
    f.mute(2, 2, 3), f.deafen(1, 2), f.mute(1, 2), f.start(2)
    until("the old server", lambda: f.is_mounted(2) and f.daemon(2) or not f.is_up(2))
    is_alone = rig.eventually(lambda: not (f.is_up(2) and f.is_up(4)), 10)
    if f.is_up(2):
        f.deafen(1, 3), f.mute(1, 3)
        until("the old server to complete a quorum", lambda: rig.serves(f"{f.mount(1)}/v"))
    is_kept, said = split(f)
    is_alone &= any(stays_off(f, n) for n in (2, 4))
    return is_kept and is_alone, said


def case():
    f = Fleet(3, settings='polling = "never"\n' + "plaintext = true\n" * (VARIANT == "plaintext"), start=False)
    f.start(*f.nodes)
    until("a healthy cluster", f.is_well)
    until("the list of nodes", lambda: b"10.9.0.2" in (rig.contents("data2/nodes.json") or b""))
    if VARIANT in ("hidden", "resumed"):
        f.volume("v", primary=1, replicas="2,3")
    if VARIANT == "resumed":
        send(f.pids(2), signal.SIGSTOP)
    else:
        f.kill(2)
    if VARIANT in ("plaintext", "renew"):
        renew = "--renew" * (VARIANT == "renew")
        said = run(f"emberfs enroll 2 --dir cluster --address 10.9.0.4 {renew}", show=True)[1]
        return "second node 2" in said and "10.9.0.4" not in must("emberfs node list m1"), said

    f.must(2, "ip addr flush dev eth0 && ip addr add 10.9.0.22/24 dev eth0")
    f.net[4] = pid = rig.spawn("unshare -n sleep 1000", "net").pid
    until("a namespace", lambda: os.readlink(f"/proc/{pid}/ns/net") != os.readlink("/proc/self/ns/net"))
    must(f"ip link add v4 type veth peer name eth0 netns {pid} && ip link set v4 master br0 up && ip neigh flush all")
    f.must(4, "ip link set lo up && ip addr add 10.9.0.2/24 dev eth0 && ip link set eth0 up")
    must("cp -a cluster/node/2 cluster/node/4")
    text = f.config(4).read_text()
    for name in "pid", "m", "data":
        text = text.replace(f"{WORK}/{name}2", f"{WORK}/{name}4")
    f.config(4).write_text(f'runtime_dir = "/dev/shm/machine4"\n{text}')
    f.start(4)
    until("the replacement", lambda: f.is_mounted(4) and f.is_well())
    if VARIANT == "hidden":
        return boot_hidden(f)
    if VARIANT == "resumed":
        return split(f)
    f.start(2)
    until("the old server", lambda: f.is_mounted(2) and f.daemon(2) or not f.is_up(2))
    return stays_off(f, 2), f"the old server's exit code is {f.process[2].poll()}"


rig.main(case, "etcd etcdctl nft")
