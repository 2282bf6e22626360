#!/usr/bin/env python3
"""Sixteen threads on a replica's node each deliver into a directory of their own, and list it. One ordinary fault happens.

Right: no call fails. "A primary is lost: on other machines, calls wait one lease term (3 s) and then go on."
The default fault kills the primary. `pause` freezes it for one second. `reload` reloads the program's own node twenty
times, with only four threads. `few` is the default with six threads, and `bare` is the default on the bare mount.
The control has no fault.
"""

import collections
import os
import subprocess
import time

import rig

PROGRAM = r"""
#include <dirent.h>
#include <errno.h>
#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <time.h>
#include <unistd.h>
static char *top;
static _Atomic int stop;
static double now(void) { struct timespec t; clock_gettime(CLOCK_MONOTONIC, &t); return t.tv_sec + t.tv_nsec / 1e9; }
#define TRY(name, works) ({ double began = now(); errno = 0; int ok = (works); \
    if (!ok) printf("%s %d %.2f\n", name, errno, now() - began); ok; })
static void *work(void *number) {
    char path[999];
    sprintf(path, "%s/d%ld", top, (long)number);
    mkdir(path, 0755);
    while (!stop) {
        DIR *dir;
        int fd;
        if (!TRY("opendir", (dir = opendir(path)) != 0)) continue;
        usleep(5000);
        if (TRY("openat", (fd = openat(dirfd(dir), "mail", O_WRONLY | O_CREAT, 0644)) >= 0)) {
            TRY("write", write(fd, "hello\n", 6) == 6) && TRY("fsync", !fsync(fd));
            close(fd);
            TRY("fsync-directory", !fsync(dirfd(dir)));
            TRY("readdir", readdir(dir) != 0);
            TRY("unlinkat", !unlinkat(dirfd(dir), "mail", 0));
        }
        closedir(dir);
    }
    return 0;
}
int main(int count, char **words) {
    pthread_t threads[64];
    top = words[1];
    for (long i = 0; i < atoi(words[2]); i++) pthread_create(&threads[i], 0, work, (void *)i);
    getchar();
    stop = 1;
    for (long i = 0; i < atoi(words[2]); i++) pthread_join(threads[i], 0);
}
"""


def case():
    cluster = rig.Dev("--clock-runs-through-pauses=true")
    if rig.VARIANT == "reload":
        cluster.allow_reloads(2)
    cluster.volume("v")
    open("program.c", "w").write(PROGRAM)
    rig.must("cc -O2 -pthread -o program program.c")
    threads = {"reload": 4, "few": 6}.get(rig.VARIANT, 16)
    program = subprocess.Popen(
        ["./program", cluster.mount(2) + "/v", str(threads)],
        stdin=subprocess.PIPE,
        stdout=open("errors", "w"),
        env=os.environ | ({} if rig.VARIANT == "bare" else rig.LIBRARY),
    )
    time.sleep(1)
    if rig.CONTROL:
        pass
    elif rig.VARIANT == "reload":
        for _ in range(20):
            cluster.begin_reload(2)
            time.sleep(2)
            rig.until("a healthy cluster", lambda: cluster.is_healthy(1, "--cluster"))
    elif rig.VARIANT == "pause":
        cluster.fault("pause 1"), time.sleep(1), cluster.fault("resume 1")
    else:
        cluster.fault("kill 1")
    time.sleep(5)
    program.stdin.close()
    rig.need(program.wait(30) == 0, "the program failed")
    errors = [line.split() for line in open("errors")]
    print(dict(collections.Counter(f"{name}: errno {number}" for name, number, _ in errors)))
    longest = max((float(it[2]) for it in errors), default=0)
    return not errors, f"{len(errors)} calls failed" + (f", each after at most {longest} s" if errors else "")


rig.main(case, "cc")
