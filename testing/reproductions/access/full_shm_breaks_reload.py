#!/usr/bin/env python3
"""An ordinary user keeps /dev/shm full, of bytes (`space`) or of `inodes`. Another process holds a lock.

The operator then reloads the node as the unit does: `emberfs doctor`, and the signals only if that succeeds.

Right: the mount and the lock are kept. With `service` the node has the unit's environment, and the reload must take place.
Otherwise its runtime directory is in /dev/shm, and `doctor` must refuse.
With `late` the user begins just after `doctor` has passed. The control's user fills nothing.
"""

import os
import re
import sys
from pathlib import Path

import rig

UNIT = Path(__file__).parents[3] / "packaging/systemd/emberfs.service"
AS_USER = "setpriv --reuid 1001 --regid 1001 --clear-groups"
FILLER = """
import itertools, os, sys
log = os.open("/dev/shm/log", os.O_WRONLY | os.O_CREAT)
for name in itertools.count():
    try: os.mknod(f"/dev/shm/{name}") if "inodes" in sys.argv else os.write(log, bytes(1 << 20))
    except OSError: os.sched_yield()
"""


def is_full() -> bool:
    shm = os.statvfs("/dev/shm")
    return shm.f_bavail == 0 or shm.f_ffree == 0


def fill() -> None:
    if not rig.CONTROL:
        rig.save(f"{rig.WORK}/filler.py", FILLER.encode())
        rig.spawn(f"{AS_USER} /usr/bin/python3 filler.py {' '.join(rig.WORDS[2:])}", "user")
        rig.until("a full /dev/shm", is_full)


def case() -> tuple[bool, str]:
    is_service, is_late = "service" in sys.argv, "late" in sys.argv
    rig.must("mount -t tmpfs -o mode=755 run /run")
    cluster = rig.Dev()
    cluster.allow_reloads(1, dict(re.findall(r"(?m)^Environment=(\w+)=(.*)", UNIT.read_text())) if is_service else None)
    cluster.volume("v")
    holder = rig.Process(rig.LIBRARY)
    holder.must(f"fcntl.lockf(held := os.open('{cluster.mount(1)}/v/lock', os.O_RDWR | os.O_CREAT), fcntl.LOCK_EX)")
    holder.must("os.write(held, b'x'), os.fsync(held)")
    used = int(rig.must("df -k --output=used /dev/shm").split()[-1])
    rig.must(f"mount -o remount,size={used + 200_000}k,nr_inodes=5000 /dev/shm")
    if not is_late:
        fill()
    is_allowed = rig.run(f"emberfs doctor --config {cluster.config(1)}", show=True)[0] == 0
    if is_late:
        fill()
    if is_allowed:
        cluster.begin_reload(1)
    serves = rig.eventually(lambda: rig.serves(f"{cluster.mount(1)}/v"), 30)
    written = holder.ask("os.write(held, b'x'), os.fsync(held)", 30)
    is_right = is_allowed == (is_service or is_late or rig.CONTROL) and written == (1, None) and bool(serves)
    outcome = "the reload began" if is_allowed else "the reload was refused"
    return is_right, f"{outcome}; the holder's write gives {written}, and the mount {'serves' if serves else 'fails'}"


rig.main(case)
