#!/usr/bin/env python3
"""A job under the library has no standard error, so its first file gets descriptor 2. It writes that file and syncs it.

It then writes to a file in another volume. That write is lost in a cut from that volume alone, and the job is killed at its exit.
Right: the synced file is unchanged. In the control the job has a standard error.
"""

import subprocess
import time
from pathlib import Path

import rig

DATA = b"x" * 100
SOURCE = r"""
#include <fcntl.h>
#include <string.h>
#include <unistd.h>

int main(int count, char **words) {
    char data[100], byte;
    int kept = open(words[1], O_RDWR | O_CREAT, 0644), lost = open(words[2], O_RDWR | O_CREAT, 0644);
    memset(data, 'x', sizeof data);
    if (pwrite(kept, data, sizeof data, 0) != sizeof data || fsync(kept) || write(lost, "1", 1) != 1 || fsync(lost))
        return 1;
    return write(1, "r", 1) != 1 || read(0, &byte, 1) < 0 || write(lost, "2", 1) != 1;
}
"""


def case() -> tuple[bool, str]:
    cluster = rig.Dev("--nodes 5", journal_mb=32)
    cluster.volume("sound", primary=4, replicas="1,5")
    cluster.volume("cut")
    Path("job.c").write_text(SOURCE)
    rig.must("cc -O2 -o job job.c")
    mount, errors = cluster.mount(1), "2>/dev/null" if rig.CONTROL else "2>&-"
    command = f"LD_PRELOAD={rig.LIBRARY['LD_PRELOAD']} exec ./job {mount}/sound/file {mount}/cut/file {errors}"
    job = subprocess.Popen(["bash", "-c", command], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    rig.need(job.stdout.read(1) == b"r", "the job did not start")
    cluster.fault("cut 1 --peer 2,3")
    job.stdin.close()
    rig.need_hit((status := job.wait(30)) == -9, f"the job ended with {status}")
    cluster.fault("heal 1")
    time.sleep(1)
    found = rig.contents(f"{cluster.mount(4)}/sound/file")
    return found == DATA, f"the synced file has {found}"


rig.main(case, "cc")
