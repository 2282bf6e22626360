#!/usr/bin/python3 -B
"""full-table-fails-a-create.py BINARIES NEW_SCRATCH_DIRECTORY [OPEN_FILES]

No fault. Under the library, a process keeps 16,500 files open, in three volumes. It then creates a new name with O_EXCL, which must succeed.
With 16,000 files the trigger is left out."""
import subprocess
import sys

from rig import EMBERFS, emberfs
from small import Small, check

PROGRAM = """
import os, resource, sys
resource.setrlimit(resource.RLIMIT_NOFILE, (20000, 20000))
top = sys.argv[1]
for number in range(int(sys.argv[2])):
    os.open(f"{top}/{number % 3}/file", os.O_CREAT | os.O_RDONLY)
try:
    os.open(top + "/0/new", os.O_CREAT | os.O_EXCL | os.O_WRONLY)
except OSError as error:
    print(f"the only O_EXCL create of a new name gave '{error.strerror}', and the directory now has", sorted(os.listdir(top + "/0")))
"""


def case():
    cluster = Small()
    for name in range(3):
        assert not emberfs("volume", "create", "--primary", 1, "--replicas", "2,3", f"{cluster.mount(1)}/{name}").returncode
    return subprocess.check_output([EMBERFS, "exec", "--", sys.executable, "-c", PROGRAM, cluster.mount(1), *(sys.argv[3:] or ["16500"])], text=True).strip()


check(case)
