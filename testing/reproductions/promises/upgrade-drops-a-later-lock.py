#!/usr/bin/python3 -B
"""upgrade-drops-a-later-lock.py BINARIES NEW_SCRATCH_DIRECTORY

No fault. Under the library, one thread upgrades every descriptor, and a seccomp filter holds it up just as it closes its temporary copy of a file.
Meanwhile another thread closes that file, opens it again and locks it. Another machine must then be refused the lock."""
import fcntl
import subprocess

from rig import EMBERFS, WORK
from small import Small, check

PROGRAM = r"""
#define _GNU_SOURCE
#include <assert.h>
#include <fcntl.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <pthread.h>
#include <semaphore.h>
#include <spawn.h>
#include <stdio.h>
#include <sys/ioctl.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
static sem_t filtered, opened, held, locked;
static int listener, fd;
static void *upgrade(void *unused) {
    struct sock_filter code[] = {
        BPF_STMT(BPF_LD | BPF_W | BPF_ABS, 0), BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_close, 0, 1),
        BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_USER_NOTIF), BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW)};
    listener = syscall(SYS_seccomp, SECCOMP_SET_MODE_FILTER, SECCOMP_FILTER_FLAG_NEW_LISTENER, &(struct sock_fprog){4, code});
    assert(listener >= 0);
    sem_post(&filtered), sem_wait(&opened);
    // This is the first step of a posix_spawn, at which the library upgrades every descriptor.
    posix_spawn_file_actions_init(&(posix_spawn_file_actions_t){0});
    return 0;
}
static void *supervise(void *unused) {
    for (;;) {
        struct seccomp_notif call = {0};
        if (ioctl(listener, SECCOMP_IOCTL_NOTIF_RECV, &call)) return 0;
        // A library that makes the other thread wait for this close lets the time run out.
        if ((fcntl(call.data.args[0], F_GETFL) & O_ACCMODE) == O_RDWR)
            sem_post(&held), sem_timedwait(&locked, &(struct timespec){time(0) + 2});
        ioctl(listener, SECCOMP_IOCTL_NOTIF_SEND, &(struct seccomp_notif_resp){.id = call.id, .flags = SECCOMP_USER_NOTIF_FLAG_CONTINUE});
    }
}
int main(int count, char **words) {
    pthread_t upgrader, supervisor;
    alarm(60);
    sem_init(&filtered, 0, 0), sem_init(&opened, 0, 0), sem_init(&held, 0, 0), sem_init(&locked, 0, 0);
    pthread_create(&upgrader, 0, upgrade, 0), sem_wait(&filtered);
    pthread_create(&supervisor, 0, supervise, 0);
    assert((fd = open(words[1], O_RDWR)) >= 0);
    sem_post(&opened), sem_wait(&held);
    assert(!close(fd) && (fd = open(words[1], O_RDWR)) >= 0 && !fcntl(fd, F_SETLK, &(struct flock){.l_type = F_WRLCK}));
    sem_post(&locked), pthread_join(upgrader, 0);
    puts("holding"), fflush(stdout), getchar();
}
"""


def case():
    cluster = Small()
    program = WORK + "/program"
    subprocess.run(["cc", "-xc", "-pthread", "-o", program, "-"], input=PROGRAM, text=True, check=True)
    open(cluster.mount(1) + "/file", "w").close()
    holder = subprocess.Popen([EMBERFS, "exec", "--", program, cluster.mount(1) + "/file"], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    assert holder.stdout.readline() == b"holding\n"
    with open(cluster.mount(2) + "/file", "r+") as file:
        try:
            fcntl.lockf(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            return None
    return "another machine got the lock, and its holder was told nothing"


check(case)
