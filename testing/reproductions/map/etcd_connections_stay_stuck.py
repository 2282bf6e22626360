#!/usr/bin/env python3
"""After a cut from etcd, a node keeps its stuck connections to the members that it asks last.

etcd has five members. All packets from the nodes to it are dropped for 50 s. Members 1 and 2 have lost power, and
stay down. Five seconds after the cut has ended, the primary of a volume is killed.
Right: etcd has a majority that takes writes, so the volume is served again within 8 s.
The control loses the same two members, without the cut.
"""

import os
import signal
import time

import etcds
import rig

URLS = etcds.urls(5)


def block(ports, how="drop"):
    """The rules exist only in the case's own network namespace."""
    rig.must(
        "nft 'add table ip t; flush table ip t; add chain ip t c { type filter hook input priority 0; }; "
        f"add rule ip t c tcp dport {ports} {how}'"
    )


def case():
    members = etcds.start(URLS)
    cluster = rig.Enrolled("--etcd " + ",".join(URLS))
    for node in (1, 2, 3):
        cluster.enroll(node)
    block("2372-2375", "reject with tcp reset")  # So member 1 is the last to have answered.
    rig.need(cluster.start(1, 2, 3), "the nodes did not start")
    cluster.volume("mail", primary=3, replicas="1,2")
    block("2371-2372" if rig.CONTROL else "2371-2375")
    members[0].kill(), members[1].kill()
    time.sleep(50)
    block("2371-2372")
    rig.need(all(map(etcds.takes_writes, URLS[2:])), "etcd does not work")
    time.sleep(5)
    daemon = int(rig.contents("pid3"))
    supervisor = int(rig.contents(f"/proc/{daemon}/stat").rsplit(b")")[-1].split()[1])
    os.kill(supervisor, signal.SIGKILL)
    began = time.monotonic()
    time.sleep(0.3)
    rig.eventually(lambda: rig.serves(f"{cluster.mount(1)}/mail"), 80)
    took = time.monotonic() - began
    return took <= 8, f"the volume was down for {took:.1f} s"


rig.main(case, "etcd etcdctl nft")
