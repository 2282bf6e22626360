#!/usr/bin/env python3
"""All three disks of a volume with a hold fill up. The operator deletes files, as `status` advises, and takes a backup.

Right: there is room again, and the backups have the held user's deleted mail. The control has no hold, and needs no backup.
"""

import rig
from plant import REPO, Plant, deliver, found_below, say, schedule
from rig import CONTROL, must, run


def case() -> str | None:
    cluster = Plant(tail=schedule())
    for node in 1, 2, 3:
        must(f"mkdir {cluster.data(node)} && mount -t tmpfs -o size=256m small {cluster.data(node)}")
    top = cluster.up().mount(1)
    must(f"mkdir {top}/ada {top}/bob && emberfs backup run {top}")
    CONTROL or must(f"emberfs hold add {top}/ada")
    mail = deliver(f"{top}/ada", 1)

    def write(name: object) -> tuple[int, str]:
        return run(f"dd if=/dev/urandom of={top}/bob/{name} bs=4M count=1 conv=fsync")

    rig.need(any("No space" in write(number)[1] for number in range(100)), "the disks have not filled")
    must(f"rm {top}/bob/* {top}/ada/*")
    if not CONTROL:
        # A backup gives way if its disk becomes full while it runs.
        if not rig.eventually(lambda: say(f"emberfs backup run {top}")[0] == 0, 30):
            return "no backup succeeds"
        must(f"emberfs backup restore /ada --into out --removed-since '1h ago' {REPO}")
        if found_below("out", mail) != len(mail):
            return "the held mail is lost"
    return None if rig.eventually(lambda: write("last")[0] == 0, 60) else "there is no room"


rig.check(case, tools="etcd etcdctl")
