#!/usr/bin/env python3
"""While a removed file is being written, one refusal at a quota makes a write after a removal fail, although it fits.

Flushes take 5 ms. A volume is at its quota, and three processes keep overwriting scratch files that have no name.
One delivery is rightly refused.
A user then removes 6 MiB that nobody has open, and writes 1,000 bytes.
Right: that write works. In the control the scratch files are open but idle. VARIANT `library` gives their writers the library.
"""

import os
import time

import rig


def deliver(path, size):
    fd, began = os.open(path, os.O_CREAT | os.O_WRONLY | os.O_APPEND), time.monotonic()
    try:
        os.write(fd, b"x" * size)
        answer = "ok"
    except OSError as error:
        answer = error.strerror
    os.close(fd)
    return answer, round(time.monotonic() - began, 3)


def case():
    cluster = rig.Dev()
    cluster.volume("mail")
    top, answers = f"{cluster.mount(1)}/mail", []
    for node in 1, 2, 3:
        cluster.fault(f"slow {node} --flush-ms 5")
    for name in "abc":
        job = rig.Process(rig.LIBRARY if rig.VARIANT == "library" else {})
        fd = job.must(f"os.open('{cluster.mount(2)}/mail/{name}', os.O_CREAT | os.O_RDWR)")
        job.must(f"os.write({fd}, b'x' * 4096), os.fsync({fd}), os.unlink('{cluster.mount(2)}/mail/{name}')")
        if not rig.CONTROL:
            job.begin(f"all(os.pwrite({fd}, b'y' * 100, 0) for _ in iter(int, 1))")
    rig.must(f"emberfs volume set {top} --quota-bytes {(6 << 20) + 3 * 4096}")
    for _ in range(3):
        for _ in range(12):
            rig.need(deliver(f"{top}/big", 1 << 19)[0] == "ok", "the volume could not be filled")
        rig.need(deliver(f"{top}/new", 1000)[0] != "ok", "the quota does not hold")
        os.unlink(f"{top}/big")
        answers.append(deliver(f"{top}/new", 1000))
        os.unlink(f"{top}/new")
        time.sleep(3)
    return all(it[0] == "ok" for it in answers), f"the writes after a removal, with their seconds: {answers}"


rig.main(case)
