#!/usr/bin/python3 -B
"""syncfs-skips-a-reused-number.py BINARIES NEW_SCRATCH_DIRECTORY [no-reuse]

Under the library, a program reads a file outside the mount through stdio, and closes it. It then writes a file on the mount through stdio,
and calls syncfs while its node is cut off. The node then dies. If syncfs has returned 0, the other nodes must have the data.
With `no-reuse` the first stream stays open, so that its number is not used again."""
import subprocess
import sys

from rig import EMBERFS, WORK, emberfs, first_result
from small import Small, check

PROGRAM = r"""
#define _GNU_SOURCE
#include <assert.h>
#include <stdio.h>
#include <sys/stat.h>
#include <unistd.h>
int main(int count, char **words) {
    struct stat size;
    FILE *settings = fopen("/etc/passwd", "r");
    assert(!fstat(fileno(settings), &size));
    if (count == 2) fclose(settings);
    FILE *mail = fopen(words[1], "w");
    assert(!fsync(fileno(mail)));
    puts("open"), fflush(stdout), getchar();
    // On a slow machine the node may already know that it is cut off, and refuse the write.
    printf("%d\n", fputs("mail", mail) < 0 || fflush(mail) ? -1 : syncfs(fileno(mail))), fflush(stdout), getchar();
}
"""


def read(path):
    try:
        return [open(path).read()]
    except OSError:
        return None


def case():
    cluster = Small()
    program, path = WORK + "/program", cluster.mount(1) + "/v/file"
    subprocess.run(["cc", "-xc", "-o", program, "-"], input=PROGRAM, text=True, check=True)
    assert not emberfs("volume", "create", "--primary", 1, "--replicas", "2,3", cluster.mount(1) + "/v").returncode
    writer = subprocess.Popen([EMBERFS, "exec", "--", program, path, *sys.argv[3:]], stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
    assert writer.stdout.readline() == b"open\n"
    cluster.fault("cut 1")
    writer.stdin.write(b"\n")
    result = int(writer.stdout.readline())
    cluster.fault("kill 1")
    [found] = first_result(lambda: read(cluster.mount(2) + "/v/file"), 30)
    print(f"syncfs gave {result}, and the other nodes have {found!r}")
    return result == 0 and found != "mail" and "a write that syncfs had confirmed was lost with one node"


check(case)
