#!/usr/bin/python3 -B
"""scan-delays-an-unlock.py BINARIES NEW_SCRATCH_DIRECTORY syscall|loop

No fault. Under the library, one thread calls `syscall(SYS_getppid)` or opens a loop of symbolic links, so the library looks at every descriptor. A seccomp filter holds it up at one
of them, as a busy processor could. Another thread closes that descriptor, which has a flock, and opens and locks the file again. Nobody else has it open, so that must succeed."""
import os
import subprocess
import sys

from rig import EMBERFS, WORK
from small import Small, check

PROGRAM = r"""
#define _GNU_SOURCE
#include <assert.h>
#include <errno.h>
#include <fcntl.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <pthread.h>
#include <semaphore.h>
#include <stdio.h>
#include <sys/file.h>
#include <sys/ioctl.h>
#include <sys/syscall.h>
#include <unistd.h>
static sem_t filtered, locked, held;
static int listener, fd;
static void *look(void *loop) {
    struct sock_filter code[] = {
        BPF_STMT(BPF_LD | BPF_W | BPF_ABS, 0), BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_fcntl, 0, 1),
        BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_USER_NOTIF), BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW)};
    listener = syscall(SYS_seccomp, SECCOMP_SET_MODE_FILTER, SECCOMP_FILTER_FLAG_NEW_LISTENER, &(struct sock_fprog){4, code});
    assert(listener >= 0);
    sem_post(&filtered), sem_wait(&locked);
    if (loop) assert(open(loop, O_RDONLY) < 0 && errno == ELOOP);
    else syscall(SYS_getppid);
    sem_post(&held);
    return 0;
}
static void *supervise(void *unused) {
    for (struct seccomp_notif call = {0}; !ioctl(listener, SECCOMP_IOCTL_NOTIF_RECV, &call); call = (struct seccomp_notif){0}) {
        if (call.data.args[0] == fd) return sem_post(&held), NULL;
        ioctl(listener, SECCOMP_IOCTL_NOTIF_SEND, &(struct seccomp_notif_resp){.id = call.id, .flags = SECCOMP_USER_NOTIF_FLAG_CONTINUE});
    }
    return 0;
}
int main(int count, char **words) {
    alarm(60);
    sem_init(&filtered, 0, 0), sem_init(&locked, 0, 0), sem_init(&held, 0, 0);
    pthread_create(&(pthread_t){0}, 0, look, words[2]), sem_wait(&filtered);
    assert((fd = open(words[1], O_RDWR | O_CREAT, 0600)) >= 0 && !flock(fd, LOCK_EX | LOCK_NB));
    pthread_create(&(pthread_t){0}, 0, supervise, 0);
    sem_post(&locked), sem_wait(&held);
    assert(!close(fd));
    if (flock(open(words[1], O_RDWR), LOCK_EX | LOCK_NB)) assert(errno == EWOULDBLOCK), printf("a flock was refused, although no other descriptor of the file was open");
    fflush(stdout), _exit(0);
}
"""


def case():
    cluster = Small()
    program, loop = WORK + "/program", WORK + "/loop"
    subprocess.run(["cc", "-xc", "-pthread", "-o", program, "-"], input=PROGRAM, text=True, check=True)
    os.symlink("loop", loop)
    more = {"syscall": [], "loop": [loop]}[sys.argv[3]]
    return subprocess.check_output([EMBERFS, "exec", "--", program, cluster.mount(1) + "/file", *more], text=True)


check(case)
