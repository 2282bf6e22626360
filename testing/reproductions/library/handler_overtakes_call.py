#!/usr/bin/env python3
"""A signal's handler runs while its thread's call on a path is still under way at the node.

The program runs on a replica's node, and repeats `close(open("state", O_WRONLY | O_TRUNC))`. At SIGTERM its handler writes
the final state through a descriptor that it had opened before, syncs it, and calls `_exit`.
Right: the file holds the synced state. The handler never returns, so the `open` was made before its write, or never.
`cleanup`: the program repeats an exclusive create and an `unlink`. The handler unlinks the name and exits. No file may remain.
`local` is the default on the primary's node. The control runs the default on the bare mount.
"""

import os
import random
import signal
import subprocess
import time

import rig

PROGRAM = r"""
#include <fcntl.h>
#include <signal.h>
#include <unistd.h>
static char *path;
static int state;
static void save(int signal) { _exit(pwrite(state, "final state", 11, 0) != 11 || fsync(state)); }
static void clean(int signal) { unlink(path); _exit(0); }
int main(int count, char **words) {
    int cleans = count > 2;
    path = words[1];
    if (!cleans && (state = open(path, O_WRONLY | O_CREAT, 0644)) < 0) return 2;
    signal(SIGTERM, cleans ? clean : save);
    for (int turn = 0;; turn++) {
        int fd = open(path, cleans ? O_WRONLY | O_CREAT | O_EXCL : O_WRONLY | O_TRUNC, 0644);
        if (fd < 0 || close(fd) || (cleans && unlink(path))) return 3;
        if (turn == 1 && write(1, "\n", 1) != 1) return 4;
    }
}
"""
TURNS = 200


def case():
    cluster = rig.Dev("--clock-runs-through-pauses=true")
    cluster.volume("v")
    open("program.c", "w").write(PROGRAM)
    rig.must("cc -O2 -o program program.c")
    cleans, mount = rig.VARIANT == "cleanup", cluster.mount(1 if rig.VARIANT == "local" else 2)
    for turn in range(TURNS):
        with subprocess.Popen(
            ["./program", f"{mount}/v/f{turn}"] + ["cleanup"] * cleans,
            stdout=subprocess.PIPE,
            env=os.environ | ({} if rig.CONTROL else rig.LIBRARY),
        ) as program:
            program.stdout.readline()
            time.sleep(random.random() / 200)
            program.send_signal(signal.SIGTERM)
            rig.need(program.wait(20) == 0, "a call failed")
    time.sleep(1)
    wrong = sum(
        rig.contents(f"{cluster.mount(3)}/v/f{turn}") != (None if cleans else b"final state") for turn in range(TURNS)
    )
    return not wrong, f"{wrong} of {TURNS} files " + (
        "remain after their unlink" if cleans else "lost their synced contents"
    )


rig.main(case, "cc")
