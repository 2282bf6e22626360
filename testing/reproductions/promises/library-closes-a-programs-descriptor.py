#!/usr/bin/python3 -B
"""library-closes-a-programs-descriptor.py BINARIES NEW_SCRATCH_DIRECTORY [no-closing]

No fault. A program lowers its limit on descriptors, closes every number below it, opens paths with O_PATH | O_NOFOLLOW, and sets
the limit again. All those descriptors must still be open. With `no-closing` the trigger is left out."""
import subprocess
import sys

from rig import EMBERFS
from small import Small, check

PROGRAM = """
import contextlib, os, resource, sys
os.close(os.open(sys.argv[1] + "/file", os.O_CREAT | os.O_RDWR))
resource.setrlimit(resource.RLIMIT_NOFILE, (64, 4096))
for fd in range(3, 0 if sys.argv[2:] else 64):
    with contextlib.suppress(OSError): os.close(fd)
own = [os.open("/tmp", os.O_PATH | os.O_NOFOLLOW) for _ in range(55)]
resource.setrlimit(resource.RLIMIT_NOFILE, (128, 4096))
print(*[fd for fd in own if not os.path.exists(f"/proc/self/fd/{fd}")])
"""


def case():
    cluster = Small()
    closed = subprocess.check_output([EMBERFS, "exec", "--", sys.executable, "-c", PROGRAM, cluster.mount(1), *sys.argv[3:]], text=True).strip()
    return closed and f"the library has closed the program's descriptor {closed}"


check(case)
