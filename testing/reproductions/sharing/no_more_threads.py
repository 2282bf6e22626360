#!/usr/bin/env python3
"""For a moment node 3's daemon may start no thread or process, as in a container. This needs the `pids` controller.

`inspection`: a process holds a `flock`, and another appends to a file in another volume. Right: the daemon lives on, and the lock is kept.
`fchmod`: a holder has lost its lock and opened the file again, and calls `fchmod` on its old descriptor. Right: that gives EIO.
The control has no shortage.
"""

import contextlib
import os
import time
from pathlib import Path

import rig


@contextlib.contextmanager
def shortage(process):
    top = Path("/sys/fs/cgroup/pids" if os.path.isdir("/sys/fs/cgroup/pids") else "/sys/fs/cgroup")
    groups = dict(it.split(":")[1:] for it in Path(f"/proc/{process}/cgroup").read_text().splitlines())
    former = Path(f"{top}{groups['pids' * (top.name == 'pids')]}")
    (group := top / f"emberfs-case-{os.urandom(4).hex()}").mkdir()
    try:
        (group / "cgroup.procs").write_text(str(process))
        (group / "pids.max").write_text("max" if rig.CONTROL else (group / "pids.current").read_text())
        yield
    finally:
        for pid in (group / "cgroup.procs").read_text().split():
            (former / "cgroup.procs").write_text(pid)
        group.rmdir()


def case():
    cluster = rig.Dev()
    cluster.allow_reloads(3)
    cluster.volume("locks", "mail", primary=1, replicas="2,3")
    near, far, daemon = cluster.mount(3), cluster.mount(1), cluster.pids(3)["daemon"]
    holder, opening = rig.Process(), f"os.open('{near}/locks/lock', os.O_RDWR | os.O_CREAT)"
    if rig.VARIANT == "inspection":
        holder.must(f"fcntl.flock(old := {opening}, fcntl.LOCK_EX)")
        with shortage(daemon):
            rig.run(f"echo mail >>{near}/mail/file", limit=10), time.sleep(3)
        written = holder.ask("os.write(old, b'x')")
        return cluster.pids(3).get("daemon") == daemon and written == 1, f"the holder's write gives {written}"

    holder.must(f"fcntl.lockf(old := {opening}, fcntl.LOCK_EX)")
    cluster.fault("cut 3")
    rival, attempt = rig.Process(), f"fcntl.lockf(os.open('{far}/locks/lock', os.O_RDWR), fcntl.LOCK_EX | fcntl.LOCK_NB)"
    rig.until("the lock to pass on", lambda: not rig.failed(rival.ask(attempt)))
    cluster.fault("heal 3"), rig.until("node 3", lambda: rig.serves(f"{near}/locks"))
    rig.need(holder.ask("os.write(old, b'x')") == "EIO", "the holder is not fenced")
    holder.must(f"os.fchmod({opening}, 0o644)"), os.chmod(f"{far}/locks/lock", 0o600)
    with shortage(daemon):
        answer = holder.ask("os.fchmod(old, 0o666)")
    mode = os.stat(f"{far}/locks/lock").st_mode & 0o777
    return (answer, mode) == ("EIO", 0o600), f"the fchmod gives {answer or 'success'}, and the mode is {mode:o}"


rig.main(case)
