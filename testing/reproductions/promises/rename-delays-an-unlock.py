#!/usr/bin/python3 -B
"""rename-delays-an-unlock.py BINARIES NEW_SCRATCH_DIRECTORY [no-rename]

No fault. Under the library, one thread repeats open, flock(LOCK_EX | LOCK_NB) and close on a file that nobody else uses. Other threads, of low priority, rename
a file outside the mount. No flock may be refused, since the close before it has released the only lock."""
import subprocess
import sys

from rig import EMBERFS, WORK
from small import Small, check

PROGRAM = r"""
#define _GNU_SOURCE
#include <assert.h>
#include <sched.h>
#include <errno.h>
#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <sys/file.h>
#include <time.h>
#include <unistd.h>
static void *other(void *renames) {
    assert(nice(19) == 19);
    close(creat("/dev/shm/a", 0600));
    for (;;) renames ? assert(!rename("/dev/shm/a", "/dev/shm/a")) : assert(!access("/dev/shm/a", F_OK));
}
int main(int count, char **words) {
    for (int n = 0; n < 8; n++) pthread_create(&(pthread_t){0}, 0, other, count == 2 ? words : 0);
    long rounds = 0, refused = 0;
    for (time_t end = time(0) + 10; time(0) < end; rounds++) {
        int fd = open(words[1], O_RDWR | O_CREAT, 0600);
        if (flock(fd, LOCK_EX | LOCK_NB)) assert(errno == EWOULDBLOCK), refused++;
        assert(!close(fd));
    }
    fprintf(stderr, "%ld rounds\n", rounds);
    if (refused) printf("%ld of %ld calls of flock were refused, although no other descriptor of the file was open", refused, rounds);
}
"""


def case():
    cluster = Small()
    program = WORK + "/program"
    subprocess.run(["cc", "-xc", "-pthread", "-o", program, "-"], input=PROGRAM, text=True, check=True)
    return subprocess.check_output([EMBERFS, "exec", "--", program, cluster.mount(1) + "/file", *sys.argv[3:]], text=True)


check(case)
