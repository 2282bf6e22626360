/* A preloaded library that fails calls on files below /mnt/emberfs.
 *
 * The link /run/fault/now reads "STEP ERRNO". Each call of that step then fails. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <string.h>
#include <sys/syscall.h>

/* The headers that declare these also declare the calls below, with other types. */
long syscall(long, ...);
int sscanf(const char *, const char *, ...);
int snprintf(char *, size_t, const char *, ...);

static int path_fails(const char *step, long path) {
    char fault[64] = "", wanted[64], directory[256] = "";
    int before = errno, number;
    syscall(SYS_getcwd, directory, sizeof directory);
    syscall(SYS_readlinkat, -1, "/run/fault/now", fault, sizeof fault - 1);
    errno = before;
    if (strncmp(*(char *)path == '/' ? (char *)path : directory, "/mnt/emberfs/", 13)) return 0;
    if (sscanf(fault, "%s %d", wanted, &number) != 2 || (strcmp(wanted, step) && strcmp(wanted, "all"))) return 0;
    errno = number;
    return 1;
}

static int descriptor_fails(const char *step, long descriptor) {
    char link[64], path[256] = "";
    int before = errno;
    snprintf(link, sizeof link, "/proc/self/fd/%d", (int)descriptor);
    syscall(SYS_readlinkat, -1, link, path, sizeof path - 1);
    errno = before;
    return *path == '/' && path_fails(step, (long)path);
}

#define WRAP(name, step, fails)                                                            \
    long name(long a, long b, long c, long d) {                                            \
        long (*next)(long, long, long, long) = dlsym(RTLD_NEXT, #name);                    \
        return fails(step, a) ? -1 : next(a, b, c, d);                                     \
    }

WRAP(stat, "stat", path_fails)
WRAP(stat64, "stat", path_fails)
WRAP(mkdir, "mkdir", path_fails)
WRAP(open, "open", path_fails)
WRAP(open64, "open", path_fails)
WRAP(link, "publish", path_fails)
WRAP(rename, "publish", path_fails)
WRAP(read, "read", descriptor_fails)
WRAP(pread, "read", descriptor_fails)
WRAP(pread64, "read", descriptor_fails)
WRAP(write, "write", descriptor_fails)
WRAP(writev, "write", descriptor_fails)
WRAP(pwrite, "write", descriptor_fails)
WRAP(pwrite64, "write", descriptor_fails)
WRAP(fsync, "sync", descriptor_fails)
WRAP(fdatasync, "sync", descriptor_fails)
WRAP(close, "close", descriptor_fails)
