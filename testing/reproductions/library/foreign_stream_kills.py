#!/usr/bin/env python3
"""A C program under the library writes to a stream in /proc, and gets EIO from `fclose`, as it expects.

Right: it exits with 0, since no change on a mount is lost. The control runs without the library.
"""

from pathlib import Path

import rig

SOURCE = r"""
#include <errno.h>
#include <stdio.h>

int main(void) {
    FILE *stream = fopen("/proc/self/mem", "w");
    return !stream || fputs("x", stream) < 0 || fclose(stream) != EOF || errno != EIO;
}
"""


def case() -> tuple[bool, str]:
    Path("job.c").write_text(SOURCE)
    rig.must("cc -O2 -o job job.c && ./job")
    status, said = rig.run("./job", env=None if rig.CONTROL else rig.LIBRARY)
    return status == 0, f"its status is {status}. {said}"


rig.main(case, "cc")
