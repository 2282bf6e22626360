#!/usr/bin/env python3
"""One thread calls `exec` while another's `open(O_TRUNC)` waits for a primary that is paused for a second.

The next program writes to the file through an inherited descriptor, and syncs it.
Right: the file keeps that synced data. `exec` has ended the other thread, so its truncation came first or never.
`kill`: the opener is another process instead, which is killed and waited for before the write.
`guest` does not trust the clock. `bare` runs on the bare mount. The control does not pause the primary.
"""

import os
import subprocess
import time

import rig

PROGRAM = r"""
#include <fcntl.h>
#include <pthread.h>
#include <signal.h>
#include <string.h>
#include <sys/wait.h>
#include <unistd.h>
static char *path;
static int go[2];
static void *empty(void *unused) {
    char byte;
    if (access(path, F_OK) || write(1, "\n", 1) != 1 || read(go[0], &byte, 1) != 1) _exit(2);
    open(path, O_WRONLY | O_TRUNC);
    pause();
}
static int save(void) { return write(9, "synced data", 11) != 11 || fsync(9); }
int main(int count, char **words) {
    pthread_t thread;
    char byte;
    int child = 0;
    if (count == 1) return save();
    path = words[1];
    if (dup2(open(path, O_WRONLY | O_CREAT, 0644), 9) != 9 || pipe(go)) return 2;
    if (!fork()) _exit(0);
    wait(0);
    if (strcmp(words[2], "kill")) pthread_create(&thread, 0, empty, 0);
    else if (!(child = fork())) close(9), close(3), empty(0);
    if (read(0, &byte, 1) != 1 || write(go[1], &byte, 1) != 1) return 2;
    usleep(100000);
    if (child) return kill(child, SIGKILL) || wait(0) != child || save();
    execl(words[0], words[0], (char *)0);
    return 2;
}
"""
TURNS = 6


def case():
    cluster = rig.Dev("--clock-runs-through-pauses=" + ("false" if rig.VARIANT == "guest" else "true"))
    cluster.volume("v")
    daemon = cluster.pids(1)["daemon"]
    open("program.c", "w").write(PROGRAM)
    rig.must("cc -O2 -pthread -o program program.c")
    for turn in range(TURNS):
        with subprocess.Popen(
            ["./program", f"{cluster.mount(2)}/v/f{turn}", rig.VARIANT],
            bufsize=0,
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            env=os.environ | ({} if rig.VARIANT == "bare" else rig.LIBRARY),
        ) as program:
            program.stdout.readline()
            os.mkdir(f"{cluster.mount(1)}/v/d{turn}")  # So the program's node has no lease on the directory.
            time.sleep(0.3)
            rig.CONTROL or os.kill(daemon, 19)
            program.stdin.write(b"\n")
            time.sleep(1)
            os.kill(daemon, 18)
            rig.need(program.wait(20) == 0, "a call failed")
        time.sleep(1)
    lost = sum(rig.contents(f"{cluster.mount(3)}/v/f{turn}") != b"synced data" for turn in range(TURNS))
    return not lost, f"{lost} of {TURNS} files lost their synced contents"


rig.main(case, "cc")
