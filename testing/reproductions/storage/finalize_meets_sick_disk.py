#!/usr/bin/env python3
"""`finalize` takes down the mount of a server whose disk hangs, or is very slow.

Three servers have been upgraded from release 0.6. Node 1 leads a volume, with replicas on 2 and 3. Node 3's disk begins to hang (or with `slow`, takes
0.5 s for each request), and mail is delivered on that server. A program there has a lock. Then the operator runs `finalize`.

Right: `finalize` is refused or waits, no delivery fails, and the lock is kept.
Control: no `finalize`.
"""

import os
import time

import rig
from faults import Mail
from servers import Ext4, Servers


def upgraded():
    path = os.environ["PATH"]
    os.environ["PATH"] = f"{rig.PROJECT}/.tools/release-0.6:{path}"
    cluster = Servers(3, Ext4, 500, 'polling = "never"')
    rig.need(cluster.start(*cluster.nodes), "the old release did not start")
    cluster.volume("mail")
    [cluster.processes[n].terminate() for n in cluster.nodes]
    [cluster.processes[n].wait(30) for n in cluster.nodes]
    os.environ["PATH"] = path
    rig.need(cluster.start(*cluster.nodes), "the new release did not start")
    return cluster


def case():
    cluster = upgraded()
    top, holder = f"{cluster.mount(3)}/mail", rig.Process()
    fd = holder.must(f"os.open('{top}/index', os.O_RDWR | os.O_CREAT)")
    holder.must(f"fcntl.lockf({fd}, fcntl.LOCK_EX)")
    mail, other = Mail(top), Mail(f"{cluster.mount(2)}/mail")
    fault = "slow 2" if rig.VARIANT == "slow" else "hang 1"
    cluster.disks[3].tell(fault)
    try:
        time.sleep(5)
        began = time.monotonic()
        if not rig.CONTROL:
            print(rig.run(f"emberfs finalize {cluster.mount(1)}", limit=40))
        time.sleep(max(0, began + 16 - time.monotonic()))
        ended = time.monotonic()
    finally:
        cluster.disks[3].tell(fault.split()[0] + " 0")
    good, failed, longest = mail.end(began)
    print(f"on node 2: {other.end(began)}; the fault lasted {ended - began:.0f} s more")
    write = holder.ask(f"os.write({fd}, b'x')")
    print(cluster.complaints(3, 12))
    figure = f"on node 3, {failed} of {good + failed} deliveries failed, one took {longest} s, and the holder's write gave {write}"
    return not failed and longest < 5 and write == 1, figure


rig.main(case, f"etcd etcdctl losetup mkfs.ext4 cc {rig.PROJECT}/.tools/release-0.6/emberfs")
