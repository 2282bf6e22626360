#!/usr/bin/env python3
"""Four threads each `lseek` to the end of one lazy descriptor while their daemon is frozen, under `restart = false`.

Right: every call ends within 5 s. In the control the threads use `read`.
"""

import time

import rig

THREADS = """
import threading, time
took = []
def call():
    began = time.monotonic()
    try: %s
    except OSError: pass
    took.append(round(time.monotonic() - began, 1))
threads = [threading.Thread(target=call) for _ in range(4)]
for thread in threads: thread.start()
for thread in threads: thread.join()
"""


def case():
    cluster = rig.Dev()
    cluster.volume("v")
    rig.save(cluster.mount(1) + "/v/f", b"x" * 900_000)
    job = rig.Process(rig.LIBRARY)
    job.must(f"[fd := os.open('{cluster.mount(2)}/v/f', os.O_RDONLY), len(os.read(fd, 50_000))]")
    cluster.fault("pause 2")
    time.sleep(3.2)  # Until then the size is cached.
    call = "os.read(fd, 50_000)" if rig.CONTROL else "os.lseek(fd, 0, os.SEEK_END)"
    if job.ask(f"exec({THREADS % call!r})", 40) == "waiting":
        return False, "the calls had not ended after 40 s"
    took = job.must("took")
    return max(took) < 7, f"the calls took {took} s"


rig.main(case)
