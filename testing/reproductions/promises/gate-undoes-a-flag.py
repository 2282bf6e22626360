#!/usr/bin/python3 -B
"""gate-undoes-a-flag.py BINARIES NEW_SCRATCH_DIRECTORY [unrelated]

On the bare mount, one thread makes the first `sendfile` from a descriptor while another sets `O_APPEND` on it.
The flag must stay set. So that the two always meet, the second thread traces the invalidator, and sets its flag
just as the gate is about to set flags of its own. With `unrelated` the sender is a process of one thread, whose parent
does not have the descriptor."""
import os
import subprocess
import sys

from small import Small, check

PROGRAM = r'''
#define _GNU_SOURCE
#include <dirent.h>
#include <fcntl.h>
#include <pthread.h>
#include <stdlib.h>
#include <sys/ptrace.h>
#include <sys/sendfile.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>
int fd, is_unrelated; _Atomic int done;
void *send_it(void *unused) {
    int sink = open("/dev/null", O_WRONLY), ended[2], closed[2];
    char byte;
    if (pipe(ended)) abort();
    if (!is_unrelated) {
        sendfile(sink, fd, &(off_t){0}, 6);
    } else if (!fork()) {
        if (pipe(closed)) abort();
        if (fork()) close(fd), close(closed[1]), wait(0);
        else if (!close(closed[1]) && !read(closed[0], &byte, 1)) sendfile(sink, fd, &(off_t){0}, 6);
        _exit(0);
    }
    if (close(ended[1]) || read(ended[0], &byte, 1)) abort();
    done = 1;
    return 0;
}
/* Returns how many threads were not traced yet. Those that they start are traced with them. */
int trace(const char *threads) {
    int count = 0;
    DIR *dir = opendir(threads);
    for (struct dirent *it; (it = readdir(dir));)
        count += !ptrace(PTRACE_SEIZE, atoi(it->d_name), 0, PTRACE_O_TRACECLONE | PTRACE_O_TRACESYSGOOD);
    closedir(dir);
    return count;
}
/* The end of this thread lets the invalidator go. The end of the process would first wait for the mount. */
void *set_flag(void *threads) {
    if (!trace(threads)) return "cannot trace";
    while (trace(threads));
    pthread_t thread;
    pthread_create(&thread, 0, send_it, 0);
    int is_set = 0;
    while (!done) {
        int status, tid = waitpid(-1, &status, __WALL | WNOHANG);
        if (tid <= 0) usleep(100);
        if (tid <= 0 || !WIFSTOPPED(status)) continue;
        struct __ptrace_syscall_info call = {0};
        ptrace(PTRACE_GET_SYSCALL_INFO, tid, sizeof call, &call);
        if (call.op == PTRACE_SYSCALL_INFO_ENTRY && call.entry.nr == SYS_fcntl && call.entry.args[1] == F_SETFL && !is_set)
            is_set = !fcntl(fd, F_SETFL, O_APPEND);
        int is_signal = !(status >> 16) && WSTOPSIG(status) != (SIGTRAP | 0x80);
        ptrace(PTRACE_SYSCALL, tid, 0, is_signal ? WSTOPSIG(status) : 0);
    }
    return !is_set && fcntl(fd, F_SETFL, O_APPEND) ? "cannot set the flag" : 0;
}
int main(int count, char **arguments) {
    pthread_t thread;
    void *error;
    fd = atoi(arguments[1]), is_unrelated = count > 3;
    return pthread_create(&thread, 0, set_flag, arguments[2]) || pthread_join(thread, &error) || error;
}'''


def case():
    cluster = Small()
    program = cluster.dir + "/program"
    subprocess.run(["cc", "-O1", "-pthread", "-xc", "-o", program, "-"], input=PROGRAM.encode(), check=True)
    file = os.open(cluster.mount(2) + "/file", os.O_RDWR | os.O_CREAT)
    os.pwrite(file, b"first\n", 0), os.fsync(file)
    subprocess.run([program, str(file), f"/proc/{cluster.pids(2)['invalidator']}/task", *sys.argv[3:]], pass_fds=[file], check=True)
    os.write(file, b"later\n"), os.fsync(file)
    held = os.pread(file, 100, 0)
    return held != b"first\nlater\n" and f"a write overwrote an fsynced record, and the file holds {held}"


check(case)
