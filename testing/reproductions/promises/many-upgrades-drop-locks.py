#!/usr/bin/python3 -B
"""many-upgrades-drop-locks.py BINARIES NEW_SCRATCH_DIRECTORY [THREADS [bare]]

No fault. Under the library, each of 200 threads opens a file of its own, takes an fcntl lock on it and calls fdopen. Another machine
must be refused every one of those locks. With 60 threads, or with `bare`, the trigger is left out."""
import fcntl
import os
import subprocess
import sys

from rig import EMBERFS, WORK
from small import Small, check

PROGRAM = r"""
#include <assert.h>
#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
static pthread_barrier_t barrier;
static pthread_mutex_t turn;
static char *dir;
static void *work(void *number) {
    char path[4096];
    sprintf(path, "%s/%ld", dir, (long)number);
    pthread_mutex_lock(&turn);
    int fd = open(path, O_RDWR | O_CREAT, 0644);
    assert(!fcntl(fd, F_SETLK, &(struct flock){.l_type = F_WRLCK}));
    pthread_mutex_unlock(&turn);
    pthread_barrier_wait(&barrier);
    assert(fdopen(fd, "r+"));
    pthread_barrier_wait(&barrier);
    assert(write(fd, "x", 1) == 1 && !fsync(fd));
    return 0;
}
int main(int count, char **words) {
    long threads = atoi(words[2]);
    pthread_t ids[threads];
    dir = words[1];
    pthread_barrier_init(&barrier, 0, threads);
    for (long n = 0; n < threads; n++) pthread_create(&ids[n], 0, work, (void *)n);
    for (long n = 0; n < threads; n++) pthread_join(ids[n], 0);
    puts("holding"), fflush(stdout), getchar();
}
"""


def is_free(path):
    with open(path, "r+") as file:
        try:
            return fcntl.lockf(file, fcntl.LOCK_EX | fcntl.LOCK_NB) is None
        except BlockingIOError:
            return False


def case():
    cluster, threads = Small(), int((sys.argv[3:] or [200])[0])
    program = WORK + "/program"
    subprocess.run(["cc", "-xc", "-pthread", "-o", program, "-"], input=PROGRAM, text=True, check=True)
    prefix = [] if "bare" in sys.argv[4:] else [EMBERFS, "exec", "--"]
    for turn in range(3):
        os.mkdir(f"{cluster.mount(1)}/{turn}")
        with subprocess.Popen([*prefix, program, f"{cluster.mount(3)}/{turn}", str(threads)], stdin=subprocess.PIPE, stdout=subprocess.PIPE) as holder:
            assert holder.stdout.readline() == b"holding\n"
            if free := sum(is_free(f"{cluster.mount(2)}/{turn}/{number}") for number in range(threads)):
                return f"in round {turn}, another machine got {free} of the {threads} locks, and their holder was told nothing"


check(case)
