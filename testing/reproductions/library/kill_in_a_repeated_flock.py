#!/usr/bin/env python3
"""No fault. Under the library, a process on node 2 has an exclusive flock. Its children repeat that lock through the inherited descriptor,
and are killed in the middle. Right: node 3 never gets the lock. Control: there is no library."""

import rig

PARENT = """if True:
    import fcntl, os, random, subprocess, sys, time
    fd, other = os.open(sys.argv[1], os.O_RDWR | os.O_CREAT), os.open(sys.argv[2], os.O_RDWR)
    fcntl.flock(fd, fcntl.LOCK_EX)
    end, kills = time.time() + 8, 0
    while time.time() < end:
        while (child := os.fork()) == 0:
            while True: fcntl.flock(fd, fcntl.LOCK_EX)
        time.sleep(0.005 + random.random() / 100), os.kill(child, 9), time.sleep(0.01), os.waitpid(child, 0)
        kills += 1
        try: fcntl.flock(other, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError: continue
        os.pwrite(fd, b'x', 0), os.fsync(fd)
        sys.exit(f'lost: after {kills} kills node 3 got the lock, and its holder could still write and sync')
    print(f'held through {kills} kills')"""


def case():
    (cluster := rig.Dev()).volume("v")
    rig.save(f"{rig.WORK}/parent.py", PARENT.encode())
    _, said = rig.run(f"python3 parent.py {cluster.mount(2)}/v/f {cluster.mount(3)}/v/f", env=None if rig.CONTROL else rig.LIBRARY)
    rig.need(said.startswith(("lost", "held")), said)
    return said.startswith("held"), said


rig.main(case)
