#!/usr/bin/env python3
"""One stranger's lock in another volume makes each change of a process wait for a listing of all its descriptors.

A server under the library has 3,000 descriptors that are not on the mount. It delivers mail to volume b (create, write,
fsync, close, rename) before and after a stranger takes a `flock` in volume a. With `fcntl` that is the stranger's lock.
Right: the median delivery takes under four times as long as before. In the control the stranger only opens its file.
"""

import rig

SERVER = """
import statistics, time
def deliver(box):
    began = time.monotonic()
    file = os.open(f'{box}/tmp{began}', os.O_WRONLY | os.O_CREAT)
    os.write(file, b'mail'), os.fsync(file), os.close(file), os.rename(f'{box}/tmp{began}', f'{box}/new{began}')
    return time.monotonic() - began
def median_ms(box): return 1000 * statistics.median(deliver(box) for _ in range(100))
clients = [os.open('/dev/null', os.O_RDONLY) for _ in range(3000)]
"""


def case():
    cluster = rig.Dev()
    cluster.volume("a", "b")
    mount, server, stranger = cluster.mount(2), rig.Process(rig.LIBRARY), rig.Process()
    server.must(f"exec({SERVER!r}, globals())")
    before = server.must(f"median_ms('{mount}/b')")
    stranger.must(f"(file := os.open('{mount}/a/lock', os.O_RDWR | os.O_CREAT))")
    if not rig.CONTROL:
        stranger.must(f"fcntl.{'lockf' if rig.VARIANT == 'fcntl' else 'flock'}(file, fcntl.LOCK_EX)")
    after = server.ask(f"median_ms('{mount}/b')", 60)
    return after < 4 * before, f"a delivery took {before:.1f} ms before, and {after:.1f} ms after"


rig.main(case)
