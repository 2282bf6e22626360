#!/usr/bin/env python3
"""After a reload, each of a process's two locks must still have its own family.

A holder on node 2 takes one lock, starts a child, and then takes a second. Both are on one descriptor, by `fcntl`
and by `flock`, or both are lock files. Node 2 is reloaded, and the holder gives up the second. Node 2 is then cut off
until node 3 has taken the first and synced a record. After the cut, the child opens the file and writes.
There is a holder for each order of the two locks, on the mount and under the library.

Right: all of node 3's records are still there. The control has no reload.
"""

import itertools
import time

import rig

TAKE = {
    "fcntl": "fcntl.lockf(fd, fcntl.LOCK_EX | fcntl.LOCK_NB)",
    "flock": "fcntl.flock(fd, fcntl.LOCK_EX | fcntl.LOCK_NB)",
    "uidlist": "os.close(os.open('dovecot-uidlist.lock', os.O_CREAT | os.O_EXCL))",
    "subscriptions": "os.close(os.open('subscriptions.lock', os.O_CREAT | os.O_EXCL))",
}
GIVE_UP = {
    "fcntl": "fcntl.lockf(fd, fcntl.LOCK_UN)",
    "flock": "fcntl.flock(fd, fcntl.LOCK_UN)",
    "uidlist": "os.unlink('dovecot-uidlist.lock')",
    "subscriptions": "os.unlink('subscriptions.lock')",
}
PAIRS = [("fcntl", "flock"), ("flock", "fcntl"), ("uidlist", "subscriptions"), ("subscriptions", "uidlist")]
CHILD = "__import__('subprocess').Popen(['sh', '-c', 'read go; printf stale! 1<>data'], stdin=-1, stderr=-3)"


def case() -> tuple[bool, str]:
    cluster = rig.Dev()
    cluster.allow_reloads(2)
    cluster.volume("v")
    jobs = {}
    for (first, second), way in itertools.product(PAIRS, ("mount", "library")):
        name = f"{first}-{second}-{way}"
        near, far = (f"{cluster.mount(node)}/v/{name}" for node in (2, 3))
        rig.must(f"mkdir {far} && touch {far}/lock {far}/data")
        holder, rival = rig.Process(rig.LIBRARY if way == "library" else {}), rig.Process()
        for process, directory in (holder, near), (rival, far):
            process.must(f"(os.chdir('{directory}'), fd := os.open('lock', os.O_RDWR))")
        holder.must(TAKE[first])
        holder.must(f"(child := {CHILD}).pid")
        time.sleep(0.05)  # A birth is known only to 10 ms.
        holder.must(TAKE[second])
        jobs[name] = holder, rival, first, second, f"{far}/data"
    if not rig.CONTROL:
        cluster.reload(2)
    for holder, _, _, second, _ in jobs.values():
        holder.must(GIVE_UP[second])
    cluster.fault("cut 2")
    for _, rival, first, _, data in jobs.values():
        rig.until("the lock to pass on", lambda: rival.ask(TAKE[first]) is None)  # noqa: B023
        rig.save(data, b"synced")
    cluster.fault("heal 2")
    rig.until("the node's return", lambda: rig.serves(f"{cluster.mount(2)}/v"))
    for holder, *_ in jobs.values():
        holder.must("child.communicate(b'go\\n')")
    wrong = [name for name, job in jobs.items() if rig.contents(job[-1]) != b"synced"]
    return not wrong, f"these holders' children wrote over the next holder's record: {wrong}"


rig.main(case)
