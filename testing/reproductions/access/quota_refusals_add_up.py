#!/usr/bin/env python3
"""At a quota every refusal waits for a sweep, without a limit on the sum, so calls queued in the kernel take over 5 s.

A volume is full. One process makes and removes an empty file every 10 ms, as a dot lock does; that frees nothing.
200 threads each append once to one file on the bare mount, and are refused.
Right: all have their answer within 5 s. The control removes no files.
"""

import errno
import os
import time

import rig


def case():
    cluster = rig.Dev()
    cluster.volume("mail")
    top, answers = f"{cluster.mount(1)}/mail", []
    rig.save(f"{top}/inbox", b"x" * (1 << 20))
    rig.must(f"emberfs volume set {top} --quota-bytes {1 << 20}")
    fds = [os.open(f"{top}/inbox", os.O_WRONLY | os.O_APPEND) for _ in range(200)]
    job = rig.Process()
    if not rig.CONTROL:
        step = f"os.mknod('{top}/dot'), os.unlink('{top}/dot'), __import__('time').sleep(0.01)"
        job.begin(f"all(({step}) for _ in iter(int, 1))")
    time.sleep(0.5)

    def append(fd):
        began = time.monotonic()
        try:
            os.write(fd, b"x" * 1000)
        except OSError as error:
            answers.append((time.monotonic() - began, errno.errorcode[error.errno]))

    for thread in [rig.background(append, fd) for fd in fds]:
        thread.join()
    rig.need(len(answers) == len(fds), "the quota does not hold")
    longest, errors = max(answers)[0], [it[1] for it in answers]
    counts = {name: errors.count(name) for name in set(errors)}
    return longest < 5 and set(errors) == {"EDQUOT"}, f"the longest write took {longest:.1f} s: {counts}"


rig.main(case)
