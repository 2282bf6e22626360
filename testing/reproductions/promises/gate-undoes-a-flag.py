#!/usr/bin/python3 -B
"""gate-undoes-a-flag.py BINARIES NEW_SCRATCH_DIRECTORY

On the bare mount, one thread makes the first `sendfile` from a descriptor while another sets `O_APPEND` on it.
The flag must stay set."""
import subprocess
from small_cluster import *

PROGRAM = r'''
#define _GNU_SOURCE
#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/sendfile.h>
#include <time.h>
#include <unistd.h>
int fd, sink; volatile int done;
void *send_it(void *unused) {
    sendfile(sink, fd, &(off_t){0}, 6);
    done = 1;
    return 0;
}
long now() { struct timespec t; clock_gettime(CLOCK_MONOTONIC, &t); return t.tv_sec * 1000000000L + t.tv_nsec; }
int main(int count, char **arguments) {
    sink = open("/dev/null", O_WRONLY);
    fd = open(arguments[1], O_RDWR | O_CREAT, 0666);
    if (write(fd, "first\n", 6) != 6 || fsync(fd) || close(fd)) return 2;
    long round = 0;
    for (long end = now() + 30e9; now() < end; round++) {
        pthread_t thread;
        fd = open(arguments[1], O_RDWR), done = 0;
        pthread_create(&thread, 0, send_it, 0);
        /* Only this thread sets flags. It switches O_APPEND on and off, to meet the gate. */
        for (int flags = O_APPEND; !done; flags ^= O_APPEND) {
            if (fcntl(fd, F_SETFL, flags)) return 2;
            for (long until = now() + 2000; now() < until;);
            if (flags && !(fcntl(fd, F_GETFL) & O_APPEND)) {
                char bytes[13] = "";
                if (write(fd, "later\n", 6) != 6 || fsync(fd) || pread(fd, bytes, 12, 0) < 0) return 2;
                printf("round %ld: O_APPEND was set, and is gone. After a write the file holds: %s", round, bytes);
                return 1;
            }
        }
        pthread_join(thread, 0), close(fd);
    }
    printf("%ld rounds were right\n", round);
}'''


def case():
    cluster = Cluster()
    program = cluster.dir + "/program"
    subprocess.run(["cc", "-O1", "-pthread", "-xc", "-o", program, "-"], input=PROGRAM.encode(), check=True)
    status = subprocess.run([program, cluster.mount(2) + "/file"]).returncode
    assert status in (0, 1)
    return status and "a write overwrote an fsynced record"


main(case)
