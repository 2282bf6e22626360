#!/usr/bin/python3 -B
"""scan-forgets-a-new-descriptor.py BINARIES NEW_SCRATCH_DIRECTORY [spawn | rename | no-delay]

No fault. Under the library, one thread does what makes the library look at every descriptor. A seccomp filter delays it before and after one fcntl, as a busy processor could,
and leaves the result as it is. Meanwhile another thread closes a file, and opens and locks another. That lock must hold, and the descriptor must work."""
import fcntl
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
#include <signal.h>
#include <spawn.h>
#include <stdio.h>
#include <string.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <time.h>
#include <ucontext.h>
#include <unistd.h>
static sem_t before, closed, after, locked;
static int fd;
static char **words;
static void wait_for(sem_t *it) { sem_timedwait(it, &(struct timespec){time(0) + 2}); }
static void delay(int signal, siginfo_t *info, void *context) {
    static int calls;
    int is_first = !calls++ && strcmp(words[3], "no-delay");
    if (is_first) sem_post(&before), wait_for(&closed);
    long result = SYS_fcntl;
    // The filter reads no upper half, so it is told by an unused argument to let this call pass.
    register long pass __asm__("r9") = 0x70617373;
    __asm__ volatile("syscall" : "+a"(result) : "D"((long)fd), "S"((long)F_GETFL), "r"(pass) : "rcx", "r11", "memory");
    ((ucontext_t *)context)->uc_mcontext.gregs[REG_RAX] = result;
    if (is_first) sem_post(&after), wait_for(&locked);
}
static void *other(void *unused) {
    struct sock_filter code[] = {
        BPF_STMT(BPF_LD | BPF_W | BPF_ABS, 0), BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_fcntl, 0, 7),
        BPF_STMT(BPF_LD | BPF_W | BPF_ABS, 16), BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, fd, 0, 5),
        BPF_STMT(BPF_LD | BPF_W | BPF_ABS, 24), BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, F_GETFL, 0, 3),
        BPF_STMT(BPF_LD | BPF_W | BPF_ABS, 56), BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, 0x70617373, 1, 0),
        BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_TRAP), BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW)};
    if (strcmp(words[3], "no-delay")) assert(!prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &(struct sock_fprog){10, code}));
    // The second is the first step of a posix_spawn, at which the library upgrades every descriptor, as it does for a fork.
    if (!strcmp(words[3], "rename")) assert(!rename(words[1], words[4]));
    else posix_spawn_file_actions_init(&(posix_spawn_file_actions_t){0});
    return 0;
}
int main(int count, char **arguments) {
    pthread_t thread;
    words = arguments, alarm(60);
    sem_init(&before, 0, 0), sem_init(&closed, 0, 0), sem_init(&after, 0, 0), sem_init(&locked, 0, 0);
    sigaction(SIGSYS, &(struct sigaction){.sa_sigaction = delay, .sa_flags = SA_SIGINFO}, 0);
    assert((fd = open(words[1], O_RDWR | O_CREAT, 0600)) >= 0);
    pthread_create(&thread, 0, other, 0), wait_for(&before);
    assert(!close(fd));
    sem_post(&closed), wait_for(&after);
    int next = open(words[2], O_RDWR | O_CREAT, 0600);
    assert(!fcntl(next, F_SETLK, &(struct flock){.l_type = F_WRLCK}));
    sem_post(&locked), pthread_join(thread, 0);
    puts(write(next, "x", 1) == 1 ? "" : strerror(errno)), fflush(stdout), getchar();
}
"""


def case():
    cluster = Small()
    program, top = WORK + "/program", cluster.mount(1)
    subprocess.run(["cc", "-xc", "-pthread", "-o", program, "-"], input=PROGRAM, text=True, check=True)
    words = [program, top + "/first", top + "/second", (sys.argv[3:] or ["spawn"])[0], top + "/renamed"]
    holder = subprocess.Popen([EMBERFS, "exec", "--", *words], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    assert (error := holder.stdout.readline()), "the program has died"
    complaints = [f"a write to an open descriptor gave '{error.strip()}'"] if error.strip() else []
    with open(cluster.mount(2) + "/second", "r+") as file:
        try:
            fcntl.lockf(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
            complaints.append("another machine got the lock")
        except BlockingIOError:
            pass
    return ", and ".join(complaints)


check(case)
