/* Loads in which many processes or files arrive at once. TOP holds the directories v0 to v(VOLUMES-1).
 *
 *   arrivals first DIR COUNT WARM          COUNT processes deliver at the same moment; with WARM, after an earlier change
 *   arrivals spawn TOP VOLUMES RATE SECS   starts RATE programs a second, each of which delivers one message
 *   arrivals mail TOP VOLUMES RATE SECS    40 processes make RATE fsynced appends a second
 *   arrivals fill TOP VOLUMES COUNT EACH   makes COUNT files of one byte, EACH to a directory
 *   arrivals hold TOP VOLUMES COUNT EACH   a process opens each directory's, until the end of stdin
 *   arrivals poll TOP VOLUMES COUNT EACH   the same, and each process polls one of them every 5 s
 *
 * `first`, `spawn` and `mail` print a line for each second: how many deliveries ended in it, how many failed,
 * and the longest in milliseconds. The last two count a delivery from when it was due.
 */
#define _GNU_SOURCE
#include <fcntl.h>
#include <signal.h>
#include <spawn.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

#define PATH(...) ({ static char path[4096]; snprintf(path, sizeof path, __VA_ARGS__); path; })
#define MUST(call) do if ((call) < 0) { perror(#call); atomic_store(&shared->has_failed, 1); exit(1); } while (0)

enum { SECONDS_MAX = 600, SPAWNERS = 2000, MAILERS = 40, STARTING_MAX = 8 };

extern char **environ;
static char data[4096];

static struct {
    atomic_long ready, has_failed;
    _Atomic double start;
    struct { atomic_long done, failed, longest; } seconds[SECONDS_MAX];
} *shared;

static double now(void) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    return time.tv_sec + time.tv_nsec / 1e9;
}

static void sleep_until(double time) {
    struct timespec end = {time, (time - (long)time) * 1e9};
    clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &end, NULL);
}

static void note(double began, int is_done) {
    long second = now() - shared->start, took = (now() - began) * 1000;
    if (second >= SECONDS_MAX) return;
    atomic_fetch_add(is_done ? &shared->seconds[second].done : &shared->seconds[second].failed, 1);
    long longest = shared->seconds[second].longest;
    while (took > longest && !atomic_compare_exchange_weak(&shared->seconds[second].longest, &longest, took));
}

static void await_ready(long count) {
    while (shared->ready < count) {
        if (shared->has_failed) exit(1);
        usleep(500);
    }
}

/* Forks `count` processes, a few at a time. Returns its number in each, and -1 in the parent once all are ready. */
static long fork_all(long count) {
    for (long number = 0; number < count; number++) {
        await_ready(number - STARTING_MAX);
        pid_t child;
        MUST(child = fork());
        if (child == 0) {
            prctl(PR_SET_PDEATHSIG, SIGKILL);
            return number;
        }
    }
    await_ready(count);
    return -1;
}

static int gate[2];

/* Reports that this process is ready, and waits until `report` lets all go on. */
static void await_start(void) {
    close(gate[1]);
    shared->ready++;
    MUST(read(gate[0], data, 1));
}

/* Starts the clock and prints `count` seconds, or fewer once `enough` deliveries have ended. */
static int report(long count, long enough) {
    shared->start = now();
    close(gate[1]);
    puts("started");
    for (long second = 0, ended = 0; second < count && ended != enough; second++) {
        sleep_until(shared->start + second + 1.02);
        long done = shared->seconds[second].done, failed = shared->seconds[second].failed;
        printf("%ld %ld %ld\n", done, failed, shared->seconds[second].longest);
        ended += done + failed;
    }
    return 0;
}

static int save(const char *path, int flags) {
    int file = open(path, O_WRONLY | O_CREAT | flags, 0644);
    if (file < 0) return 0;
    int is_saved = write(file, data, sizeof data) == sizeof data && !fsync(file);
    return !close(file) && is_saved;
}

static int first(const char *dir, long count, int is_warm) {
    long number = fork_all(count);
    if (number < 0) return report(30, count);
    MUST(access(dir, F_OK));
    if (is_warm) MUST(save(PATH("%s/%ld.early", dir, number), O_EXCL) - 1);
    await_start();
    double began = now();
    note(began, save(PATH("%s/%ld", dir, number), O_EXCL));
    return pause();
}

static int deliver(const char *name) {
    char *temporary = PATH("%s.tmp", name);
    return save(temporary, O_EXCL) && !rename(temporary, name);
}

static int spawn_one(const char *top, long volumes, long serial) {
    char *words[] = {"arrivals", "deliver", PATH("%s/v%ld/spawned-%d-%ld", top, serial % volumes, getppid(), serial), NULL};
    int child, status = 1;
    if (!posix_spawn(&child, "/proc/self/exe", NULL, NULL, words, environ)) waitpid(child, &status, 0);
    return status == 0;
}

static int append_one(const char *top, long volumes, long serial) {
    long turn = serial / MAILERS;
    return save(PATH("%s/v%ld/mail-%d", top, (serial + turn) % volumes, getpid()), serial % 17 == 0 ? O_TRUNC : O_APPEND);
}

static int pace(int work(const char *, long, long), long workers, const char *top, long volumes, long rate, long seconds) {
    long number = fork_all(workers);
    if (number < 0) return report(seconds, -1);
    await_start();
    for (long serial = number;; serial += workers) {
        double due = shared->start + (double)serial / rate;
        sleep_until(due);
        note(due, work(top, volumes, serial));
    }
}

enum use { FILL, HOLD, POLL };

static int use_files(enum use use, const char *top, long volumes, long files, long each) {
    long number = fork_all((files + each - 1) / each);
    if (number < 0) {
        puts("started");
        return use != FILL && getchar() != EOF;
    }
    char dir[2048];
    snprintf(dir, sizeof dir, "%s/v%ld/held-%ld-%ld", top, number % volumes, each, number);
    if (use == FILL) MUST(mkdir(dir, 0755));
    for (long index = 0; index < each && number * each + index < files; index++) {
        int file;
        MUST(file = open(PATH("%s/%ld", dir, index), O_RDWR | (use == FILL ? O_CREAT : 0), 0644));
        if (use == FILL) MUST(write(file, data, 1));
        if (use == FILL) MUST(close(file));
    }
    shared->ready++;
    if (use == FILL) return 0;
    for (usleep(number * 7919 % 5000 * 1000); use == POLL; sleep(5)) {
        struct stat found;
        stat(PATH("%s/0", dir), &found);
    }
    return pause();
}

int main(int count, char **words) {
    long numbers[3] = {0};
    for (int index = 3; index < count && index < 6; index++) numbers[index - 3] = atol(words[index]);
    if (count < 3) return 2;
    const char *verb = words[1], *path = words[2];
    if (!strcmp(verb, "deliver")) return !deliver(path);
    shared = mmap(NULL, sizeof *shared, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
    MUST(pipe2(gate, O_CLOEXEC));
    setlinebuf(stdout);
    if (!strcmp(verb, "first")) return first(path, numbers[0], numbers[1]);
    if (!strcmp(verb, "spawn")) return pace(spawn_one, SPAWNERS, path, numbers[0], numbers[1], numbers[2]);
    if (!strcmp(verb, "mail")) return pace(append_one, MAILERS, path, numbers[0], numbers[1], numbers[2]);
    if (!strcmp(verb, "fill")) return use_files(FILL, path, numbers[0], numbers[1], numbers[2]);
    if (!strcmp(verb, "hold")) return use_files(HOLD, path, numbers[0], numbers[1], numbers[2]);
    if (!strcmp(verb, "poll")) return use_files(POLL, path, numbers[0], numbers[1], numbers[2]);
    return 2;
}
