#!/usr/bin/env python3
"""Another program fills the disk of node 3, which is a replica. The file system needs room to overwrite the journal.

`btrfs`: it always does. `xfs`: it does since the operator has copied the data directory with `cp -a`, which shares the blocks.

Right: one full disk is not seen by programs, so deliveries on node 3 go on, and a lock there is kept.
Control: the disk is XFS, and nothing was copied.
"""

from rig import CONTROL, VARIANT, Process, main, must, need, run
from servers import Servers, Tmpfs
from faults import Btrfs, Mail, Xfs


def case():
    third = Btrfs if VARIANT == "btrfs" and not CONTROL else Xfs
    c = Servers(
        3, lambda path, mb: (third if path.endswith("3") else Tmpfs)(path, mb), 600, settings='polling = "never"'
    )
    need(c.start(1, 2, 3), "the cluster has not started")
    c.volume("v")
    if VARIANT == "xfs" and not CONTROL:
        c.stop(3), must("cp -a disk3/data disk3/saved")
        need(c.start(3), "node 3 has not started again")
    holder = Process()
    fd = holder.must("os.open('m3/v/lock', os.O_CREAT | os.O_RDWR)")
    holder.must(f"fcntl.flock({fd}, fcntl.LOCK_EX)")
    mail = Mail("m3/v")
    run("while [ $SECONDS -lt 25 ]; do cat /dev/zero >>disk3/filler; sleep 0.5; done")
    good, failed, _ = mail.end()
    kept = holder.ask(f"os.write({fd}, b'x')") == 1
    print(run("grep 'ERROR\\|panic\\|has ended' node3.log | cut -c1-220 | head -6")[1], c.status(3)[:200], sep="\n")
    return (
        kept and not failed,
        f"{failed} deliveries on that server failed and {good} succeeded; the lock was {'kept' if kept else 'lost'}",
    )


main(case, "etcd etcdctl cc losetup mkfs.ext4 mkfs.xfs" + " mkfs.btrfs" * (VARIANT == "btrfs"))
