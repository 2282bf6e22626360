#!/usr/bin/env python3
"""Threads add records to one file through one descriptor, each with `lseek(fd, 0, SEEK_END)` and `write`.

Right: `lseek` and `write` are atomic against each other on one open file. So the offset is always the end of the file,
and after `fsync` the file has every record. The bare mount and tmpfs both give that.
Variants: `remote` writes on a replica's node.
`guest` does not trust the clock. `tmpfs` runs on tmpfs under the library.
The control makes the same calls on the bare mount.
"""

import rig

PROGRAM = r"""
#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <unistd.h>
static int fd;
static _Atomic int made;
static void add(void) {
    char record[] = "record 00000000\n";
    for (int n = made++, at = 14; n; n /= 10) record[at--] += n % 10;
    if (write(fd, record, 16) != 16 || fsync(fd)) _exit(3);
}
static void *work(void *unused) {
    for (int i = 0; i < 500; i++) {
        if (lseek(fd, 0, SEEK_END) < 0) _exit(4);
        add();
    }
    return 0;
}
int main(int count, char **words) {
    pthread_t threads[4];
    if ((fd = open(words[1], O_WRONLY | O_CREAT, 0644)) < 0) return 2;
    for (int i = 0; i < 4; i++) pthread_create(&threads[i], 0, work, 0);
    for (int i = 0; i < 4; i++) pthread_join(threads[i], 0);
    printf("%d\n", made);
    return fsync(fd);
}
"""


def case():
    cluster = rig.Dev("--clock-runs-through-pauses=" + ("false" if rig.VARIANT == "guest" else "true"))
    cluster.volume("v")
    open("program.c", "w").write(PROGRAM)
    rig.must("cc -O2 -pthread -o program program.c")
    written, read = f"{cluster.mount(2 if rig.VARIANT == 'remote' else 1)}/v/log", f"{cluster.mount(3)}/v/log"
    if rig.VARIANT == "tmpfs":
        written = read = "local"
    made = int(rig.must(f"./program {written}", limit=120, env={} if rig.CONTROL else rig.LIBRARY))
    found = set(rig.contents(read).splitlines())
    lost = sum(b"record %08d" % n not in found for n in range(made))
    return not lost, f"{lost} of {made} synced records are missing"


rig.main(case, "cc")
