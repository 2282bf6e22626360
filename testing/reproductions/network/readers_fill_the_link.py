#!/usr/bin/env python3
"""With no fault, 200 threads on one server read 1 MiB at a time from a volume that another leads, over a link of 500 Mbit/s.

The link needs 3.5 s for one read of each. Right: no read fails.
Control: 24 threads fill the same link for as long.
"""

import os
import time
from rig import CONTROL, background, main, run, save
from fleet import Fleet
from faults import narrow


def case():
    c = Fleet(4)
    c.volume("v")
    count, mib, results = (24 if CONTROL else 200), 1 << 20, []
    for number in range(count):
        save(f"m1/v/{number}", os.urandom(mib) * (400 // count))
    files = [os.open(f"m4/v/{number}", os.O_RDONLY) for number in range(count)]
    narrow(c, 4, 500)
    end = time.monotonic() + 15

    def read(fd):
        at = 0
        while (began := time.monotonic()) < end:
            at = (at + 1) % (400 // count)
            try:
                results.append((len(os.pread(fd, mib, at * mib)), time.monotonic() - began))
            except OSError:
                results.append((0, time.monotonic() - began))
                time.sleep(1)

    for thread in [background(read, fd) for fd in files]:
        thread.join()
    print(
        run(
            "grep -o 'cause=[^ ]*\\|was not running' node?.log | sort | uniq -c; emberfs status --json m1 | grep -o 'dropped[a-z_\": ]*[0-9]*'"
        )[1]
    )
    failed = sum(size == 0 for size, _ in results)
    return (
        not failed,
        f"{failed} of {len(results)} reads failed; the slowest took {max(took for _, took in results):.1f} s",
    )


main(case, "etcd etcdctl nft nsenter tc")
