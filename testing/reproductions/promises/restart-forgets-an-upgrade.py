#!/usr/bin/python3 -B
"""restart-forgets-an-upgrade.py BINARIES NEW_SCRATCH_DIRECTORY reload|crash|none OTHER_UPGRADES [close] [early]

Under the library, one thread upgrades a descriptor, and a seccomp filter holds it up just before it closes its temporary copy. Another process makes
OTHER_UPGRADES upgrades, and the daemon restarts. A second thread then opens the same file and locks it, and the first goes on. Either the lock holds, or
its holder is fenced. With `close`, the second thread first opens and closes a stream on the file. With `early`, it locks before the restart."""
import fcntl
import os
import signal
import subprocess
import sys
import time

from rig import EMBERFS, WORK, eventually
from small import Small, check

PROGRAM = r"""
#define _GNU_SOURCE
#include <assert.h>
#include <fcntl.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <pthread.h>
#include <semaphore.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/ioctl.h>
#include <sys/statvfs.h>
#include <sys/syscall.h>
#include <unistd.h>
static sem_t filtered, opened, held, locked;
static int listener, first, second;
static void *upgrade(void *unused) {
    struct sock_filter code[] = {
        BPF_STMT(BPF_LD | BPF_W | BPF_ABS, 0), BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_close, 0, 1),
        BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_USER_NOTIF), BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW)};
    listener = syscall(SYS_seccomp, SECCOMP_SET_MODE_FILTER, SECCOMP_FILTER_FLAG_NEW_LISTENER, &(struct sock_fprog){4, code});
    assert(listener >= 0);
    sem_post(&filtered), sem_wait(&opened);
    assert(fdopen(first, "r+"));
    return 0;
}
static void *supervise(void *unused) {
    for (int is_first = 1;;) {
        struct seccomp_notif call = {0};
        if (ioctl(listener, SECCOMP_IOCTL_NOTIF_RECV, &call)) return 0;
        if (is_first && (fcntl(call.data.args[0], F_GETFL) & O_ACCMODE) == O_RDWR) is_first = 0, sem_post(&held), sem_wait(&locked);
        ioctl(listener, SECCOMP_IOCTL_NOTIF_SEND, &(struct seccomp_notif_resp){.id = call.id, .flags = SECCOMP_USER_NOTIF_FLAG_CONTINUE});
    }
}
static void lock(char *path) { assert((second = open(path, O_RDWR)) >= 0 && !fcntl(second, F_SETLK, &(struct flock){.l_type = F_WRLCK})); }
static void say(char *line) { puts(line), fflush(stdout), getchar(); }
int main(int count, char **words) {
    if (count == 3) {
        struct statvfs about;
        for (int n = atoi(words[2]); n--;) assert((first = open(words[1], O_RDWR)) >= 0 && !fstatvfs(first, &about) && !close(first));
        return 0;
    }
    pthread_t upgrader, supervisor;
    int closes = *words[2] == 'T', is_early = *words[3] == 'T';
    alarm(50);
    sem_init(&filtered, 0, 0), sem_init(&opened, 0, 0), sem_init(&held, 0, 0), sem_init(&locked, 0, 0);
    pthread_create(&upgrader, 0, upgrade, 0), sem_wait(&filtered);
    pthread_create(&supervisor, 0, supervise, 0);
    assert((first = open(words[1], O_RDWR)) >= 0);
    sem_post(&opened), sem_wait(&held);
    if (is_early) lock(words[1]);
    say("held");
    if (closes) assert(!fclose(fopen(words[1], "r")));
    if (!is_early) lock(words[1]);
    sem_post(&locked), pthread_join(upgrader, 0);
    say("locked");
    say(write(second, "x", 1) == 1 && !fsync(second) ? "written" : "fenced");
}
"""


def case():
    cluster, (fault, others) = Small(), sys.argv[3:5]
    cluster.allow_reloads(3)
    program, top, library = WORK + "/program", cluster.mount(3), [EMBERFS, "exec", "--"]
    subprocess.run(["cc", "-xc", "-pthread", "-o", program, "-"], input=PROGRAM, text=True, check=True)
    open(top + "/file", "w").close(), open(top + "/other", "w").close()
    words = [program, top + "/file", str("close" in sys.argv[5:]), str("early" in sys.argv[5:])]
    holder = subprocess.Popen(library + words, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
    step = lambda: holder.stdin.write(b"\n") and holder.stdout.readline()
    assert holder.stdout.readline() == b"held\n"
    start = time.time()
    subprocess.run([*library, program, top + "/other", others], check=True)
    print(f"the other upgrades took {time.time() - start:.2f} s")
    if fault != "none":
        pids = cluster.pids(3)
        for role in ("daemon", "invalidator") if fault == "reload" else ("daemon",):
            os.kill(pids[role], signal.SIGTERM if fault == "reload" else signal.SIGKILL)
        assert eventually(lambda: cluster.pids(3).get("daemon") not in (None, pids["daemon"]), 20)
        assert eventually(lambda: os.path.exists(top + "/file"), 20)
    assert step() == b"locked\n"
    with open(cluster.mount(2) + "/file", "r+") as file:
        try:
            fcntl.lockf(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            return print("the lock holds")
        if (said := step()) == b"written\n":
            return "another machine holds the lock, and its first holder wrote and synced without an error"
        assert said == b"fenced\n"
        print("the holder is fenced")


check(case)
