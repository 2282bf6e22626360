#!/usr/bin/env python3
"""A lock is kept for ever over its last holder's write to a volume that has been removed.

A process on node 2 has a lock in the volume `locks`, and writes to the volume `data` under the library. Two of that volume's three
nodes stop for good, and one more write returns. The process unlocks. The operator forgets the nodes, and removes `data`.

Right: a process on node 3 then gets the lock. Control: the last write is left out.
"""

import signal
import time

import rig
from fleet import Fleet, send


def case() -> tuple[bool, str]:
    fleet = Fleet(6)
    fleet.volume("locks", primary=1, replicas="2,3"), fleet.volume("data", primary=5, replicas="4,6")
    rig.save(f"{fleet.mount(1)}/locks/lock", b""), rig.save(f"{fleet.mount(1)}/data/file", b"old")
    holder, heir = rig.Process(rig.LIBRARY), rig.Process()
    lock, file = (holder.must(f"os.open('{fleet.mount(2)}/{it}', os.O_RDWR)") for it in ("locks/lock", "data/file"))
    wanted = heir.must(f"os.open('{fleet.mount(3)}/locks/lock', os.O_RDWR)")

    def gets_lock() -> bool:
        return not rig.failed(heir.ask(f"fcntl.lockf({wanted}, fcntl.LOCK_EX | fcntl.LOCK_NB)"))

    holder.must(f"fcntl.lockf({lock}, fcntl.LOCK_EX)")
    for _ in range(20):  # These earn node 2 a write lease.
        holder.must(f"os.pwrite({file}, b'old', 0)"), time.sleep(0.03)
    if rig.CONTROL:
        holder.must(f"os.fsync({file})")
    send(fleet.pids(5) + fleet.pids(6), signal.SIGSTOP), time.sleep(0.05)
    wrote = rig.CONTROL or holder.ask(f"os.pwrite({file}, b'new', 0)") == 3
    holder.ask(f"fcntl.lockf({lock}, fcntl.LOCK_UN)")

    def is_removed() -> bool:
        forget = f"for n in 5 6; do emberfs node forget $n --abandon-copies {fleet.mount(1)} & done; wait"
        return fleet.run(1, f"{forget}; emberfs volume remove --destroy-files {fleet.mount(1)}/data")[0] == 0

    fleet.kill(5, 6)
    rig.until("the removal", is_removed, 90)
    if not rig.eventually(gets_lock, 45):
        return False, "the lock is still held, 45 s after the volume's removal"
    rig.need_hit(wrote, "the write did not return ahead of its commit")
    return True, "the lock is free"


rig.main(case, "etcd etcdctl nft", limit=240)
