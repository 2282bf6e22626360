#!/usr/bin/env python3
"""What the operator is told about a missing disk must be true. It belongs in `storage`.

VARIANT is one of:
  replace  Node 3's disk is detached with `umount -l`. Status says "Mount it, or an empty disk in its place", and the operator
           mounts an empty one. Right: the node catches up, or status stops saying that the disk is not mounted.
           The control mounts the old disk again.
  bind     `data_dir` is the top of node 3's disk. The node is stopped, and gets an empty disk by a bind mount, which looks as a
           subvolume of btrfs does. Right: it starts and catches up. The control mounts the top of the empty disk.
  doctor   Node 3 is stopped, and its disk is not mounted. Right: `doctor` fails if the node cannot start.
           The control leaves the disk mounted.
"""

import time

import rig
import servers
from rig import must, run


def case():
    c = servers.Servers(mb=300, journal_mb=16)
    rig.VARIANT == "bind" and servers.Tmpfs(c.data(3), 300)
    rig.need(c.start(1, 2, 3), "the nodes did not start")
    c.volume("v")
    disk = c.disks[3].path
    if rig.VARIANT == "bind":
        c.stop(3), must(f"umount {c.data(3)}"), servers.Tmpfs("new", 300)
        source = "new" if rig.CONTROL else "new/emberfs"
        must(f"mkdir -p {source} && mount --bind {source} {c.data(3)}")
        starts = c.start(3, limit=15)
        return starts, f"the node starts: {starts}; {run('tail -1 node3.log')[1][:150]}"
    if rig.VARIANT == "doctor":
        c.stop(3)
        rig.CONTROL or must(f"umount {disk}")
        code, said = run(f"emberfs doctor --config {c.config(3)}", show=True)
        c.boot(3)
        rig.until("the start or its refusal", lambda: c.processes[3].poll() is not None or c.is_healthy(3))
        starts = c.processes[3].poll() is None
        print(run("tail -1 node3.log")[1])
        return starts == (code == 0), f"doctor exits with {code} ({said.splitlines()[-1]}); the node starts: {starts}"
    must(f"mkdir old && mount --bind {disk} old && umount -l {disk}")
    time.sleep(4)
    print(c.status(3)[:330])
    must(f"mount --bind old {disk}") if rig.CONTROL else servers.Tmpfs(disk, 300)
    time.sleep(3)
    is_well = rig.eventually(lambda: c.is_healthy(3, "--cluster"), 25)
    print(said := c.status(3)[:330])
    is_false = "is not mounted" in said
    return not is_false, f"with a disk mounted, the cluster is healthy: {is_well}; status says 'not mounted': {is_false}"


rig.main(case, "etcd etcdctl")
