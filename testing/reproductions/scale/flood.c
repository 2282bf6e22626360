/* flood DIR PROCESSES SECONDS BYTES [KEPT]
 *
 * Each process delivers synced messages of BYTES bytes, 1,000 to a folder, and keeps only its last KEPT.
 * It prints one line for each of its first errors, and its count at the end. With STOP_AT_ENOSPC it ends at that error.
 */
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>
#define PATH(...) ({ static char path[4096]; snprintf(path, sizeof path, __VA_ARGS__); path; })
static char data[1 << 20], *dir;
static long bytes, kept, errors, done;
static double end, longest;

static double now(void) {
    struct timespec t;
    clock_gettime(CLOCK_MONOTONIC, &t);
    return t.tv_sec + t.tv_nsec / 1e9;
}

static long judge(long result, const char *call, double began) {
    int error = errno;
    if (now() - began > longest) longest = now() - began;
    if (result < 0 && errors++ < 3) dprintf(1, "ERR %.2f %s %.9s %.2f\n", now(), strerrorname_np(error), call, now() - began);
    if (result < 0 && error == ENOSPC && getenv("STOP_AT_ENOSPC")) end = 0;
    if (result < 0) usleep(100000);
    return result;
}
#define DO(call) ({ double began = now(); judge(call, #call, began); })

static void work(int me) {
    int fd = -1;
    srandom(me + 1);
    for (long i = 0; i < bytes; i++) data[i] = 'a' + random() % 26;
    while (DO(mkdir(PATH("%s/%d", dir, me), 0755) && errno != EEXIST ? -1 : 0) && now() < end) {}
    for (long i = 0; now() < end; i++) {
        if (i % 1000 == 0) while (DO(mkdir(PATH("%s/%d/%ld", dir, me, i / 1000), 0755) && errno != EEXIST ? -1 : 0) && now() < end) {}
        char *name = PATH("%s/%d/%ld/%ld", dir, me, i / 1000, i);
        if ((fd = DO(open(name, O_WRONLY | O_CREAT | O_TRUNC, 0644))) >= 0) {
            int is_good = DO(write(fd, data, bytes)) >= 0 && !DO(fsync(fd));
            done += !DO(close(fd)) && is_good;
        }
        if (kept && i >= kept) DO(unlink(PATH("%s/%d/%ld/%ld", dir, me, (i - kept) / 1000, i - kept)) && errno != ENOENT ? -1 : 0);
    }
}

int main(int count, char **words) {
    if (count < 5) return 2;
    dir = words[1], end = now() + atof(words[3]);
    bytes = atol(words[4]), kept = count > 5 ? atol(words[5]) : 0;
    mkdir(dir, 0755);
    for (int i = 0; i < atoi(words[2]); i++)
        if (!fork()) {
            work(i);
            dprintf(1, "END %ld %ld %.2f\n", done, errors, longest);
            _exit(0);
        }
    while (wait(0) > 0) {}
}
