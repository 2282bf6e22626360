#!/usr/bin/env python3
"""Six `emberfs disk add` commands run at once on one node, as under `xargs -P`.

Right: each disk whose command has succeeded is in `cold_dirs`. A command may be refused.
Control: they run one after another.
"""

import subprocess

import rig


def case():
    cluster = rig.Enrolled()
    for node in 1, 2, 3:
        cluster.enroll(node)
    rig.need(cluster.start(1, 2, 3), "the nodes do not start")
    lost = failed = 0
    for batch in range(40):
        running = {}
        disks = [f"{rig.WORK}/cold-{batch}-{number}" for number in range(6)]
        rig.must(f"for disk in {' '.join(disks)}; do mkdir $disk && mount -t tmpfs -o size=1g cold $disk; done")
        for disk in disks:
            running[disk] = subprocess.Popen(
                ["emberfs", "disk", "add", "--mount", cluster.mount(1), disk], stdout=subprocess.DEVNULL
            )
            if rig.CONTROL:
                running[disk].wait()
        added = [disk for disk, command in running.items() if command.wait() == 0]
        failed += len(disks) - len(added)
        lost += sum(disk not in cluster.config(1).read_text() for disk in added)
    return not lost, f"of 240 commands {failed} failed, and {lost} succeeded but left no entry"


rig.main(case, "etcd etcdctl")
