/* A preloaded library. Once /run/stopped exists, it fails each `stat` below /mnt/emberfs, up to Sieve's first.
   ERROR is the errno to give. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <string.h>
#include <unistd.h>

static int has_started;

#define WRAP(name)                                                                              \
    int name(const char *path, void *out) {                                                     \
        int (*next)(const char *, void *) = dlsym(RTLD_NEXT, #name);                            \
        if (has_started || strncmp(path, "/mnt/emberfs/", 13) || access("/run/stopped", F_OK))  \
            return next(path, out);                                                             \
        has_started = strstr(path, "sieve") != 0;                                               \
        errno = ERROR;                                                                          \
        return -1;                                                                              \
    }

WRAP(stat)
WRAP(stat64)
WRAP(lstat)
WRAP(lstat64)
