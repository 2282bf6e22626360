#!/usr/bin/env python3
"""The main disk of node 3 fails, and systemd unmounts it.

The disk is in /etc/fstab, at /var/lib/emberfs. systemd stops its mount unit when the device disappears.
These machines have no udev, so the script stops that unit, as an operator may do to replace the disk.
Right: the node keeps serving its mount, and is healthy again once a new disk is mounted.
Control: the disk is unmounted by `umount`.
"""

import fcntl
import os
import struct
import time

import machines
import rig

DATA = "/var/lib/emberfs"


def give_disk(machine, name):
    """Gives a running machine a new, empty disk as /run/data."""
    rig.must(f"truncate -s 1G {name} && mkfs.ext4 -qF {name}")
    device = rig.must(f"losetup --find --show {name}")
    holder = open(device)
    rig.must(f"losetup --detach {device}")  # It goes when its last user does.
    inside = f"/proc/{machine.pid}/root/run/data"
    rig.must(f"rm -f {inside} && cp -a {device} {inside}")
    return holder


def case():
    disks = []

    def prepare(machine):
        if machine.number == 3:
            disks.append(give_disk(machine, "first.image"))
            machine.must(f"mkdir {DATA} && echo /run/data {DATA} ext4 nofail 0 0 >/etc/fstab && systemctl daemon-reload")
            machine.must(f"mount {DATA}")

    servers, _ = machines.cluster(machines.package("new"), prepare=prepare)
    third = servers[3]
    top = os.open(f"/proc/{third.pid}/root{DATA}", os.O_RDONLY)
    fcntl.ioctl(top, 0x8004587D, struct.pack("I", 2))  # From now on the file system gives EIO.
    os.close(top)
    rig.until("the node to notice", lambda: third.serves() and "disk has failed" in third.run("emberfs status")[1])
    time.sleep(2)

    third.must(f"umount {DATA}" if rig.CONTROL else "systemctl stop var-lib-emberfs.mount", show=True)
    time.sleep(5)
    serves, state = third.serves(), third.run("systemctl is-active emberfs")[1]
    disks.append(give_disk(third, "second.image"))
    third.must(f"mount {DATA}")
    is_back = rig.eventually(servers[1].is_healthy, 20)
    figure = f"without its disk the unit is {state}, and the mount {'works' if serves else 'fails'}; "
    return serves and is_back, figure + f"with a new disk the node is {'back' if is_back else 'still down'}"


machines.main(case, "losetup")
