#!/usr/bin/env python3
"""A healthy reload must give no EIO to a process that has long since been told of a loss, and has carried on.

A process holds a lock in volume a, and writes in volume b. Its daemon crashes, so it loses the lock. It gets EIO in b, closes everything, and goes on in b.
Its node is then reloaded three times. Right: its next delivery works each time. In the control the lock was in b too.
"""
import os
import signal
import time
import rig


def case():
    cluster = rig.Dev()
    cluster.allow_reloads(2)
    cluster.volume("a", "b")
    top, process = cluster.mount(2), rig.Process(rig.LIBRARY if rig.VARIANT == "library" else {})
    deliver = f"(fd := os.open('{top}/b/mail', os.O_CREAT | os.O_WRONLY | os.O_APPEND), os.write(fd, b'x'), os.fsync(fd), os.close(fd))[1]"

    def settle():
        time.sleep(1), rig.until("a healthy cluster", lambda: cluster.is_healthy(2, "--cluster")), time.sleep(3)

    lock = process.must(f"os.open('{top}/{'b' if rig.CONTROL else 'a'}/lock', os.O_CREAT | os.O_RDWR)")
    process.must(f"fcntl.lockf({lock}, fcntl.LOCK_EX)"), process.must(deliver)
    os.kill(cluster.pids(2)["daemon"], signal.SIGKILL), settle()
    told = [process.ask(f"os.mkdir('{top}/b/d{it}')") for it in range(8)]
    rig.need(told[0] == "EIO" and told[-1] is None, f"the process was not told of its loss: {told}")
    process.ask(f"os.close({lock})"), process.must(deliver)
    after = []
    for _ in range(3):
        cluster.begin_reload(2), settle()
        after.append([process.ask(deliver) for _ in range(6)])
    print("after the crash:", told, "\nafter each reload:", after)
    failed = sum("EIO" in it for it in after)
    return not failed, f"the process got EIO after {failed} of 3 healthy reloads"


rig.main(case)
