// Preloaded ahead of the library, it holds a program after its nth link, rename or sync, until it is told to go on.
// It talks through the file that STOP_AT names, since any system call could pay the program's debt.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>

static volatile struct { unsigned char steps, stop_at, is_cut, is_name[256]; } *page;  // In a control, is_cut becomes 2.

__attribute__((constructor)) static void map(void) {
    int fd = open(getenv("STOP_AT"), O_RDWR);
    page = mmap(0, sizeof *page, PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0);
    close(fd);
}

static int step(int result, const char *name) {
    // A mark for strace: the program has been given a name that will never be committed.
    if (result == 0 && page->is_cut == 1 && strstr(name, "/lossy/")) getsid(0);
    if (result == 0) page->is_name[page->steps] = strstr(name, "/lossy/") != 0;
    if (result == 0 && ++page->steps == page->stop_at)
        while (!page->is_cut) usleep(5000);
    return result;
}

#define NEXT(name) ((__typeof__(name) *)dlsym(RTLD_NEXT, #name))
int link(const char *from, const char *to) { return step(NEXT(link)(from, to), to); }
int rename(const char *from, const char *to) { return step(NEXT(rename)(from, to), to); }
int fsync(int fd) { return step(NEXT(fsync)(fd), ""); }
int fdatasync(int fd) { return step(NEXT(fdatasync)(fd), ""); }
