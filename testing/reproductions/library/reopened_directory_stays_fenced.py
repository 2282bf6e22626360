#!/usr/bin/env python3
"""A fenced process closes a directory, opens it again by a relative path, and syncs it. A child still has the old descriptor.

Right: once the process has been told of its loss, "it may open files again and carry on". So that `fsync` succeeds.
In the control the child has exited.
"""

import time

import rig


def case():
    cluster = rig.Dev("--clock-runs-through-pauses=true")
    cluster.volume("v")
    here, process = cluster.mount(1) + "/v", rig.Process(rig.LIBRARY)
    process.must(
        f"[os.chdir('{here}'), os.mkdir('new'), folder := os.open('{here}/new', os.O_RDONLY | os.O_DIRECTORY)]"
    )
    process.must(f"os.fork() or [__import__('time').sleep({0 if rig.CONTROL else 150}), os._exit(0)]")
    time.sleep(5)
    process.must("[fd := os.open('mail', os.O_WRONLY | os.O_CREAT, 0o644), os.write(fd, b'one'), os.fsync(fd)]")
    cluster.fault("cut 1")
    process.must("os.write(fd, b'two')")
    rig.until("a takeover", lambda: rig.serves(cluster.mount(2) + "/v"))
    cluster.fault("heal 1")
    rig.until("a healthy cluster", lambda: cluster.is_healthy(1, "--cluster") and rig.serves(here))
    rig.need(process.ask("os.fsync(fd)") == "EIO", "the process is not fenced")
    process.must("os.close(fd)")
    answers = []
    for _ in range(5):
        process.must("[os.close(folder), folder := os.open('new', os.O_RDONLY | os.O_DIRECTORY)]")
        time.sleep(0.5)
        answers.append(process.ask("os.fsync(folder)"))
    return not any(answers), f"{answers.count('EIO')} of 5 fsyncs on new descriptors gave EIO"


rig.main(case)
