#!/usr/bin/env python3
"""A replica that has been away never catches up while mail flows, because each attempt walks every file.

The journal is small, so that a small volume stands for a large one. The mail is expunged soon after it
comes, so the replica lacks only a few megabytes at any moment.
Right: within 40 s of its return, `status` is content on it and on the primary for 10 s on end.
Control: the volume has few files.
"""

import time

from rig import CONTROL, Dev, finish, load, main, need, until

# The fault began between 200,000 and 400,000 files at 40 MB/s. These leave a margin for faster machines.
FILES, JOURNAL_MB, WRITERS, BYTES, RATE = 600_000, 16, 8, 100_000, 75


def case():
    cluster = Dev(journal_mb=JOURNAL_MB)
    cluster.volume("v")
    top, files = f"{cluster.mount(1)}/v", 800 if CONTROL else FILES
    finish([load(f"age {top}/old{n} {files // 8}") for n in range(8)])
    mail, mail_began = [load(f"mail {top}/user{n} {BYTES} {RATE}") for n in range(WRITERS)], time.monotonic()

    def is_content():
        return cluster.is_healthy(3) and cluster.is_healthy(1)

    until("the replica to keep up before it has been away", is_content)
    cluster.fault("kill 3")
    time.sleep(6)
    cluster.fault("start 3")
    began = last_behind = time.monotonic()
    samples = ""
    while time.monotonic() - began < 40 and time.monotonic() - last_behind < 10:
        samples += "+" if is_content() else "-"
        if samples[-1] == "-":
            last_behind = time.monotonic()
        time.sleep(0.2)
    is_right = time.monotonic() - last_behind >= 10
    for process in mail:
        process.kill()
    rate = sum(len(process.stdout.read()) for process in mail) * BYTES / (time.monotonic() - mail_began)
    print(samples)
    need(not is_right or rate > 0.7 * WRITERS * BYTES * RATE, f"the mail flowed at only {rate / 1e6:.0f} MB/s")
    outcome = (
        f"in sync after {last_behind - began:.1f} s"
        if is_right
        else f"behind in {samples.count('-')} of {len(samples)} samples over 40 s"
    )
    return is_right, f"with {files} files and {rate / 1e6:.0f} MB/s of mail, the replica was {outcome}"


main(case, "cc")
