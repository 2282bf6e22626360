// With STOPPED_CLOCKS, every program of a server loads this. It takes the server's pauses out of CLOCK_BOOTTIME,
// as some hypervisors do. The tapes use CLOCK_REALTIME, which stays true.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static const volatile long *paused;  // nanoseconds, which `run` adds to while the server is frozen

static int guest_time(clockid_t clock, struct timespec *t) {
    for (;;) {
        long skipped = *paused;
        if (syscall(SYS_clock_gettime, clock, t)) return -errno;
        if (clock != CLOCK_BOOTTIME) return 0;
        if (skipped != *paused) continue;
        long now = t->tv_sec * 1000000000 + t->tv_nsec - skipped;
        return *t = (struct timespec){now / 1000000000, now % 1000000000}, 0;
    }
}

// emberfs reads the clock without libc, so the entry in this process's vDSO is overwritten with a jump. Only x86-64 is supported.
__attribute__((constructor)) static void install(void) {
    int file = open("/etc/paused", O_RDONLY), memory = open("/proc/self/mem", O_WRONLY);
    void *entry = dlsym(dlopen("linux-vdso.so.1", RTLD_LAZY | RTLD_NOLOAD), "__vdso_clock_gettime"), *target = guest_time;
    unsigned char jump[12] = {0x48, 0xb8, [10] = 0xff, 0xe0};
    memcpy(jump + 2, &target, sizeof target);
    paused = mmap(NULL, sizeof *paused, PROT_READ, MAP_SHARED, file, 0);
    if (paused == MAP_FAILED || !entry || pwrite(memory, jump, sizeof jump, (off_t)entry) < 0) abort();
    close(file), close(memory);
}
