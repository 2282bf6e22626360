#!/usr/bin/env python3
"""One thread opens a file with `O_CLOEXEC`, locks it and closes it, over and over. The main thread calls libc's `execlp`.

Right: the next program has no descriptor of the file, so another machine can take the lock.
The default uses `flock`, and the variant `fcntl` uses `lockf`. The control runs on the bare mount.
"""

import fcntl
import os
import subprocess

import rig

PROGRAM = r"""
#include <fcntl.h>
#include <pthread.h>
#include <sys/file.h>
#include <unistd.h>
static char **words;
static void *work(void *unused) {
    for (;;) {
        int fd = open(words[1], O_RDWR | O_CREAT | O_CLOEXEC, 0644);
        if ((*words[2] ? lockf(fd, F_TLOCK, 0) : flock(fd, LOCK_EX)) || close(fd)) _exit(2);
    }
}
int main(int count, char **all) {
    pthread_t thread;
    words = all;
    pthread_create(&thread, 0, work, 0);
    usleep(50000);
    execlp("sh", "sh", "-c", "echo started; read line", (char *)0);
}
"""
TURNS = 100


def is_free(path):
    with open(path, "a") as file:
        try:
            (fcntl.lockf if rig.VARIANT else fcntl.flock)(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
            return True
        except BlockingIOError:
            return False


def case():
    cluster = rig.Dev("--clock-runs-through-pauses=true")
    cluster.volume("v")
    open("program.c", "w").write(PROGRAM)
    rig.must("cc -O2 -pthread -o program program.c")
    programs = []
    for turn in range(TURNS):
        programs.append(
            subprocess.Popen(
                ["./program", f"{cluster.mount(1)}/v/f{turn}", rig.VARIANT],
                stdin=subprocess.PIPE,
                stdout=subprocess.PIPE,
                env=os.environ | ({} if rig.CONTROL else rig.LIBRARY),
            )
        )
        rig.need(programs[-1].stdout.readline(), "a call failed")
    held = {f"{cluster.mount(2)}/v/f{turn}" for turn in range(TURNS)}
    rig.eventually(lambda: held.difference_update(list(filter(is_free, held))) or not held, 10)
    return not held, f"{len(held)} of {TURNS} files were still locked 10 s after the exec"


rig.main(case, "cc")
