#!/usr/bin/python3 -B
"""reused-number-hides-the-mount.py BINARIES NEW_SCRATCH_DIRECTORY

Under the library, a descriptor's number passes from a file outside the mount to one on it, by calls that the library does not see.
The calls that only the library gets right must still treat the descriptor as one on the mount."""
import subprocess

from rig import EMBERFS, WORK, emberfs
from small import Small, check

PROGRAM = r"""
#define _GNU_SOURCE
#include <assert.h>
#include <dirent.h>
#include <errno.h>
#include <fcntl.h>
#include <mntent.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>
// Lets the library see the lowest free number outside the mount, and frees it again.
static int used_number(void) {
    DIR *dir = opendir("/etc");
    int fd = dirfd(dir);
    assert(!fstat(fd, &(struct stat){0}) && !closedir(dir));
    return fd;
}
static int new_file(char *name) {
    int number = used_number();
    assert(mkstemp(name) == number);
    return number;
}
int main(int count, char **words) {
    char first[] = "XXXXXX", second[] = "XXXXXX";
    assert(!chdir(words[1]));
    int file = new_file(first), number = used_number();
    assert(fileno(setmntent(".", "r")) == number);
    if (!flock(number, LOCK_EX) || errno != ENOLCK) puts("a directory was locked.");
    assert(write(file, "mail", 4) == 4);
    if (copy_file_range(file, &(off_t){0}, open("copy", O_CREAT | O_WRONLY, 0600), 0, 4, 0) != 4) puts("a copy failed.");
    int locked = new_file(second);
    struct flock lock = {.l_type = F_WRLCK};
    assert(!fcntl(locked, F_SETLK, &lock) && !close(open(second, O_RDONLY)) && !fcntl(locked, F_OFD_GETLK, &lock));
    if (lock.l_type != F_UNLCK) puts("a close kept a lock.");
    puts("cut"), fflush(stdout), getchar();
    if (write(file, "mail", 4) == 4 && !syncfs(file)) puts("syncfs succeeded on a node that is cut off.");
    puts("end"), fflush(stdout), getchar();
}
"""


def case():
    cluster = Small()
    program, top = WORK + "/program", cluster.mount(1) + "/v"
    subprocess.run(["cc", "-xc", "-o", program, "-"], input=PROGRAM, text=True, check=True)
    assert not emberfs("volume", "create", "--primary", 1, "--replicas", "2,3", top).returncode
    child = subprocess.Popen([EMBERFS, "exec", "--", program, top], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)

    def lines_before(last):
        line = child.stdout.readline()
        assert line, "the program has died"
        return [] if line == last + "\n" else [line.strip(), *lines_before(last)]

    complaints = lines_before("cut")
    cluster.fault("cut 1")
    print(file=child.stdin, flush=True)
    return " ".join(complaints + lines_before("end"))


check(case)
