#!/usr/bin/env python3
"""`backup run` uses up its attempts while volumes are being made inside its volume. No backup may make one of those look removed."""
import itertools
import json
import os
import threading
import time

from operated import Etcd, Operated, check
from rig import must, run, until

RUNS, REPO = 5, "--repo repo --key-file key"
SHIM = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>
/* The root volume's locks take as long to write as in a distant store. */
int fsync(int fd) {
    char link[32], path[4096] = "";
    sprintf(link, "/proc/self/fd/%d", fd);
    if (readlink(link, path, sizeof path - 1) > 0 && strstr(path, "/locks/volume/")) usleep(300000);
    return ((int (*)(int))dlsym(RTLD_NEXT, "fsync"))(fd);
}
"""


def case():
    open("shim.c", "w").write(SHIM)
    must("cc -shared -fPIC shim.c -o shim.so")
    cluster = Operated(Etcd())
    cluster.start(env={"LD_PRELOAD": os.path.abspath("shim.so")}), cluster.wait_healthy()
    must(f"emberfs backup init {REPO}")
    made, saved, numbers, ended = [], [], itertools.count(), threading.Event()

    def make():
        while not ended.is_set() and (n := next(numbers)) < 2000:
            if run(f"emberfs volume create m1/v{n}")[0] == 0:
                made.append(f"v{n}")

    def back_up_the_newest():
        while not ended.is_set():
            name = made[-1]
            if run(f"emberfs backup run m1/{name} {REPO}")[0] == 0:
                saved.append(name)

    threading.Thread(target=make, daemon=True).start()
    until("a volume", lambda: made)
    threading.Thread(target=back_up_the_newest, daemon=True).start()
    began = time.time()
    for n in range(RUNS):
        code, text = run(f"emberfs backup run m1 {REPO}", limit=120)
        if code:
            return [f"run {n} has failed beside {len(made) / (time.time() - began):.0f} new volumes a second: {text}"]
        expected = {f"/{name}" for name in saved}
        plan = json.loads(must(f"emberfs backup restore / --into out --dry-run --allow-missing-volumes --json {REPO}"))
        if lacking := expected - {backup["path"] for backup in plan["backups"]}:
            return [f"after run {n}, a restore would leave out {lacking}"]
    ended.set()
    print(f"{len(made)} volumes were made, and {len(set(saved))} backed up, in {time.time() - began:.1f} s")
    return []


check(case)
