#!/usr/bin/env python3
"""A pack, a table or a manifest of the newest backup gives EIO, as on a bad sector, and the volume's next backup fails."""
import glob
import os
import shutil

from operated import Etcd, Operated, check
from rig import SetupFailed, must, run, save

SHIM = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <unistd.h>
/* $BAD_SECTOR is a hard link to the file that cannot be read. */
static int is_bad(int fd) {
    struct stat file, bad;
    return !fstat(fd, &file) && S_ISREG(file.st_mode) && !stat(getenv("BAD_SECTOR"), &bad)
        && file.st_ino == bad.st_ino && file.st_dev == bad.st_dev;
}
ssize_t read(int fd, void *into, size_t len) {
    if (is_bad(fd)) return errno = EIO, -1;
    return ((ssize_t (*)(int, void *, size_t))dlsym(RTLD_NEXT, "read"))(fd, into, len);
}
ssize_t pread64(int fd, void *into, size_t len, off64_t at) {
    if (is_bad(fd)) return errno = EIO, -1;
    return ((ssize_t (*)(int, void *, size_t, off64_t))dlsym(RTLD_NEXT, "pread64"))(fd, into, len, at);
}
"""


def case():
    open("shim.c", "w").write(SHIM)
    must("cc -shared -fPIC shim.c -o shim.so")
    env = {"LD_PRELOAD": os.path.abspath("shim.so"), "BAD_SECTOR": os.path.abspath("bad-sector")}
    cluster = Operated(Etcd())
    cluster.start(env=env), cluster.wait_healthy()
    mail, faults = os.urandom(100_000), []
    save("m1/message", mail)
    for kind, pattern in [("pack", "data/*/*_0"), ("table", "data/*/*_1"), ("manifest", "manifests/*/*")]:
        backup = lambda words: run(f"emberfs backup {words} --repo {kind} --key-file key", env=env)
        if backup("init")[0] or backup("run m1")[0]:
            raise SetupFailed("the first backup has failed")
        [bad] = glob.glob(f"{kind}/{pattern}")
        os.link(bad, "bad-sector")
        if backup("verify")[0] == 0:
            raise SetupFailed(f"the {kind} can still be read")
        code, text = backup("run m1")
        if code:
            faults.append(f"the backup after a {kind} gave EIO has failed: {text}")
        elif backup("restore / --into out")[0] or open("out/message", "rb").read() != mail:
            faults.append(f"the backup after a {kind} gave EIO cannot be restored")
        # The error may pass, so the first backup must stay whole for as long as it is kept.
        backup("prune --keep-last 2")
        os.remove("bad-sector")
        if backup("verify")[0]:
            faults.append(f"a backup was spoiled while its {kind} gave EIO")
        shutil.rmtree("out", ignore_errors=True)
    return faults


check(case)
