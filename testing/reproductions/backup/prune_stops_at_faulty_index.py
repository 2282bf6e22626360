#!/usr/bin/env python3
"""One object that a volume's backups share gives EIO, as from a bad sector. Each is tried in turn.

Right: whatever `prune` does with that volume, it prunes the other ones. The control has no fault.
The fault is a small preloaded library, which fails the reads of one file.
"""

import glob
import os
from pathlib import Path

import rig
from plant import REPO, backups, deliver
from rig import WORK, must, run

FAULT = r"""
#define _GNU_SOURCE
#include <errno.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>
static int is_bad(int fd) {
    struct stat a, b;
    int bad = !fstat(fd, &a) && !stat(getenv("BAD"), &b) && a.st_ino == b.st_ino && a.st_dev == b.st_dev;
    return bad ? errno = EIO : 0;
}
ssize_t read(int fd, void *to, size_t n) { return is_bad(fd) ? -1 : syscall(SYS_read, fd, to, n); }
ssize_t pread64(int fd, void *to, size_t n, off64_t at) { return is_bad(fd) ? -1 : syscall(SYS_pread64, fd, to, n, at); }
"""


def case():
    Path("fault.c").write_text(FAULT)
    c = rig.Dev()
    c.volume("v")
    top = c.mount(1)
    deliver(f"{top}/v/bob", 300)
    must(f"cc -shared -fPIC -o fault.so fault.c && emberfs backup init {REPO} && emberfs backup run {top}/v {REPO}")
    shared = [it for it in glob.glob("repo/data/**", recursive=True) if os.path.isfile(it)]
    for turn in range(3):
        deliver(f"{top}/ada", 1, f"t{turn}"), deliver(f"{top}/v/bob", 1, f"t{turn}")
        must(f"emberfs backup run -r {top} {REPO}")
    must("cp -a repo whole")
    left = []
    for name in shared:
        must("rm -r repo && cp -a whole repo")
        fault = "" if rig.CONTROL else f"LD_PRELOAD={WORK}/fault.so BAD={WORK}/{name}"
        run(f"{fault} emberfs backup prune --keep-last 1 {REPO}", show=True)
        left.append(sum(it["path"] == "/" for it in backups()))
    return set(left) == {1}, f"the sound volume has {left} backups left, where 1 is right"


rig.main(case, "cc")
