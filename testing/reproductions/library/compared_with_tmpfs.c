/* Makes a seeded series of libc calls and prints each result. See compared_with_tmpfs.py.
   steps DIR OTHER_VIEW SEED FIRST END    makes the steps FIRST..END-1 below DIR
   Descriptors 3..14 are the subjects. An observer without the library looks through OTHER_VIEW. */
#define _GNU_SOURCE
#include <dirent.h>
#include <errno.h>
#include <fcntl.h>
#include <glob.h>
#include <grp.h>
#include <poll.h>
#include <pthread.h>
#include <signal.h>
#include <spawn.h>
#include <stdarg.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/file.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/sendfile.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/time.h>
#include <sys/uio.h>
#include <sys/wait.h>
#include <sys/xattr.h>
#include <unistd.h>

enum { OBSERVER = 40, NOISE = 41, PAIR = 42 };
typedef unsigned long word;
static char **args, *top, *with, buffer[1 << 21];
static const char *how;
static word seed, state;
static int step;
static const char *NAMES[] = {"a", "b", "c", "d/a", "d/b", "e/a", "d", "e", "s", "d/e", "d/../a", "d/", "s/a", "d/e/a", "a/", "d/."};

static word next(void) { word z = state += 0x9e3779b97f4a7c15; z = (z ^ z >> 30) * 0xbf58476d1ce4e5b9; z = (z ^ z >> 27) * 0x94d049bb133111eb; return z ^ z >> 31; }
static long below(long n) { return next() % n; }
static int has(const char *option) { return !!strstr(with, option); }
static long hash(const char *p, long n) { word h = n; for (long i = 0; i < n; i++) h = h * 1000003 + p[i]; return n <= 0 ? n : n * 100000 + h % 99991; }
static long said(long result, const char *format, ...) {
    char line[600]; va_list list; int error = errno, n = sprintf(line, "%d %s ", step, how);
    va_start(list, format), n += vsprintf(line + n, format, list);
    n += result < 0 ? sprintf(line + n, " = %s\n", strerrorname_np(error)) : sprintf(line + n, " = %ld\n", result);
    return write(1, line, n), result;
}
static long shown(int result, struct stat *s) { return result ?: S_ISDIR(s->st_mode) ? s->st_mode * 10 + s->st_uid % 10 : ((s->st_size * 100 + s->st_nlink) * 100 + s->st_uid % 10 * 10 + s->st_gid % 10) * 100000 + s->st_mode; }
static void keep(int fd) { if (fd > 14) close(fd); }
static long listed(DIR *d) { long sum = 0; if (!d) return -1; for (struct dirent *e; (e = readdir(d));) if (e->d_name[0] != '.') sum += hash(e->d_name, strlen(e->d_name)) + e->d_type; return closedir(d), sum; }

/* Answers with a file's locks, and with its contents if asked to. */
static int observe(char *view) {
    for (char ask[2]; read(OBSERVER, ask, 2) == 2;) {
        char path[400]; long found = 0; struct stat s;
        int fd = (sprintf(path, "%s/%s", view, NAMES[(int)ask[0]]), open(path, O_RDWR));
        if (fd >= 0 && ask[1]) found = hash(buffer, read(fd, buffer, 900000)) ^ shown(fstat(fd, &s), &s);
        if (fd >= 0 && !ask[1]) {
            for (int at = 0; at < 40; at += 10) { struct flock l = {F_WRLCK, 0, at, 1}; fcntl(fd, F_GETLK, &l), found = found * 10 + l.l_type + 1; }
            found = found * 10 + (!flock(fd, LOCK_EX | LOCK_NB) ? 3 : !flock(fd, LOCK_SH | LOCK_NB) ? 1 : 2), flock(fd, LOCK_UN);
        }
        close(fd), write(OBSERVER, &found, sizeof found);
    }
    return 0;
}

static void call(int is_vforked) {
    char pa[400], pb[400]; struct stat s;
    int fd = 3 + below(below(2) ? 5 : 12), other = 3 + below(12), kind = below(86);
    const char *a = NAMES[below(below(3) ? 6 : 16)], *b = NAMES[below(below(3) ? 6 : 16)];
    int relative = !below(3), x = below(1 << 30);
    long sizes[] = {10, 10, 100, 100, 5000, 5000, 20000, 100000}, len = below(sizes[below(8)]), at = below(sizes[below(8)]);
    if (strstr(a, "..") || strstr(b, "..")) relative = 0;
    sprintf(pa, "%s%s%s", relative ? "" : top, relative ? "" : "/", a), sprintf(pb, "%s%s%s", relative ? "" : top, relative ? "" : "/", b);
    memset(buffer, 'A' + x % 50, len);
    struct iovec parts[] = {{buffer, len / 2}, {buffer + len / 2, len - len / 2}};
    struct flock lock = {(short[]){F_RDLCK, F_WRLCK, F_WRLCK, F_UNLCK}[x % 4], x / 4 % 9 ? SEEK_SET : x / 36 % 3, x / 128 % 4 * 10, x / 512 % 3 * 10};
    switch (kind) {
    case 0 ... 11: {
        int flags = (int[]){O_RDONLY, O_WRONLY, O_RDWR, O_RDWR, O_RDWR}[below(5)];
        int extra[] = {O_CREAT, O_APPEND, O_CLOEXEC, O_TRUNC, O_EXCL, has("nofollow") * O_NOFOLLOW, O_SYNC, O_NONBLOCK, O_NOATIME}, odds[] = {2, 4, 3, 7, 12, 8, 12, 10, 20};
        for (int i = 0; i < 9; i++) flags |= below(odds[i]) ? 0 : extra[i];
        keep(said(open(pa, flags, x % 9 ? 0666 : 0444), "open %s %o rel%d", a, flags, relative)); break; }
    case 12: keep(said(open(pa, O_DIRECTORY), "opendirectory %s", a)); break;
    case 13: keep(said(openat(fd, "a", O_RDWR | O_CREAT, 0666), "openat %d", fd)); break;
    case 14 ... 20: said(close(fd), "close %d", fd); break;
    case 21 ... 25: said(x & 1 ? write(fd, buffer, len) : writev(fd, parts, 2), "write %d %ld", fd, len); break;
    case 26 ... 28: said(pwrite(fd, buffer, len, at), "pwrite %d %ld %ld", fd, len, at); break;
    case 29: said(pwritev2(fd, parts, 2, x & 1 ? -1 : at, x & 2 ? RWF_APPEND : RWF_DSYNC), "pwritev2 %d %ld %ld %d", fd, len, at, x & 3); break;
    case 30 ... 32: said(hash(buffer, x & 1 ? read(fd, buffer, len) : readv(fd, parts, 2)), "read %d %ld", fd, len); break;
    case 33 ... 34: said(hash(buffer, pread(fd, buffer, 900000, 0)), "pread %d", fd); break;
    case 35 ... 37: if (fstat(fd, &s) || S_ISREG(s.st_mode)) said(lseek(fd, x & 1 ? 0 : at, x / 2 % 3), "lseek %d %d", fd, x / 2 % 3); break;
    case 38: said(ftruncate(fd, at), "ftruncate %d %ld", fd, at); break;
    case 39: said(x & 1 ? truncate(pa, at) : fallocate(fd, x & 2 ? 0 : 3, at, len + 1), "truncate/fallocate%d %s %d %ld %ld", x & 3, a, fd, at, len); break;
    case 40: said(fsync(fd), "fsync %d", fd); break;
    case 41 ... 42: said(shown(x & 7 ? fstat(fd, &s) : syscall(SYS_fstat, fd, &s), &s), "fstat %d", fd); break;
    case 43 ... 44: said(shown(x & 1 ? stat(pa, &s) : lstat(pa, &s), &s), "stat%d %s", x & 1, a); break;
    case 45: keep(said(x & 1 ? dup(fd) : fcntl(fd, F_DUPFD_CLOEXEC, other), "dup %d", fd)); break;
    case 46 ... 47: said(x & 1 ? dup2(fd, other) : dup3(fd, other, O_CLOEXEC), "dup%d %d %d", 3 - (x & 1), fd, other); break;
    case 48: said(fcntl(fd, F_GETFL) | O_DIRECTORY * !has("strict"), "getfl %d", fd), said(fcntl(fd, F_GETFD), "getfd"); break;
    case 49: said(x & 2 ? fcntl(fd, F_SETFL, x & 1 ? O_APPEND : 0) : fcntl(fd, F_SETFD, x & 1), "setfl/fd %d %d", fd, x & 3); break;
    case 50 ... 54: said(fcntl(fd, F_SETLK, &lock), "setlk %d %d %d %ld %ld", fd, lock.l_type, lock.l_whence, lock.l_start, lock.l_len); break;
    case 55: if (has("ofd")) said(fcntl(fd, F_OFD_SETLK, &lock), "ofd %d %d %ld %ld", fd, lock.l_type, lock.l_start, lock.l_len); break;
    case 56: said(fcntl(fd, F_GETLK, &lock) ?: lock.l_type == F_UNLCK, "getlk %d", fd), said(lockf(fd, (int[]){F_TLOCK, F_ULOCK, F_TEST}[x % (has("ofd") && !has("strict") ? 2 : 3)], 10), "lockf %d", x % 3); break;
    case 57 ... 58: if (fstat(fd, &s) || S_ISREG(s.st_mode)) flock(fd, LOCK_UN), said(flock(fd, (int[]){LOCK_SH, LOCK_EX, LOCK_UN}[x % 3] | LOCK_NB), "flock %d %d", fd, x % 3); break;
    case 59 ... 64: { char ask[] = {x % 6, kind == 64 && has("contents")}; long found; write(OBSERVER, ask, 2), read(OBSERVER, &found, 8), said(found, "observe%d %s", ask[1], NAMES[x % 6]); break; }
    case 65: said(x & 1 ? unlink(pa) : remove(pa), "unlink%d %s rel%d", x & 1, a, relative); break;
    case 66: said(renameat2(AT_FDCWD, pa, AT_FDCWD, pb, x % 5 % 3), "rename %s %s %d rel%d", a, b, x % 5 % 3, relative); break;
    case 67: said(x & 3 ? link(pa, pb) : symlink(x & 4 ? "d" : "a", pb), "link%d %s %s", x & 7, a, b); break;
    case 68: if (!strchr(a, 'a') && !strchr(a, 'b')) said(x & 3 ? mkdir(pa, 0777) : rmdir(pa), "mkdir%d %s", x & 3, a); break;
    case 69: said(x & 1 ? chdir(top) : x & 2 ? chdir(pa) : fchdir(fd), "chdir%d %s %d", x & 3, a, fd), said(0, "cwd %s", getcwd(pb, 400) ? pb + strlen(top) : "gone"); break;
    case 70: { int mode = (int[]){0666, 0777, 0644, 0770, 0600, 0777, 0666, has("setid") ? 06777 : 0777}[x / 2 % 8]; said(x & 1 ? fchmod(fd, mode) : chmod(pa, mode), "chmod%d %d %s %o", x & 1, fd, a, mode); break; }
    case 71: said(umask((int[]){0, 0, 022, 077}[x % 4]), "umask"), said(faccessat(AT_FDCWD, pa, x & 6, x & 8 ? AT_EACCESS : 0), "access %s %d", a, x & 14); break;
    case 72: { struct pollfd p = {fd, POLLIN}; while (poll(&p, 1, 0) < 0) {} said(p.revents, "poll %d", fd); break; }
    case 73: if (!is_vforked) { FILE *f = x & 1 ? fopen(pa, x & 2 ? "a" : "r+") : NULL; int copy = -1;
        if (!(x & 1) && !(f = fdopen(copy = dup(fd), x & 2 ? "a" : "r+"))) close(copy);
        said(!!f, "stream%d %s %d %ld", x & 3, a, fd, len % 999); if (f) fwrite(buffer, 1, len % 999, f), said(fclose(f), "fclose"); } break;
    case 74: if (!is_vforked) said(listed(opendir(x & 1 ? top : pa)), "list%d %s", x & 1, a); break;
    case 75: { char room[CMSG_SPACE(4)] = {}; struct iovec one = {buffer, 1}; struct msghdr m = {0, 0, &one, 1, room, sizeof room}; struct cmsghdr *c = CMSG_FIRSTHDR(&m);
        *c = (struct cmsghdr){CMSG_LEN(4), SOL_SOCKET, SCM_RIGHTS}, *(int *)CMSG_DATA(c) = fd;
        if (said(sendmsg(PAIR, &m, 0), "send %d close%d", fd, x & 1) == 1) { if (x & 1) close(fd); recvmsg(PAIR + 1, &m, 0), keep(said(*(int *)CMSG_DATA(c), "received")); } break; }
    case 76: said(close_range(fd, fd + x % 3, x & 4), "close_range %d %d %d", fd, x % 3, x & 4); break;
    case 77: sprintf(pb, "/proc/self/fd/%d", fd), keep(said(open(pb, O_RDWR), "reopen %d", fd)); break;
    case 78: if (has("transfer") && !fstat(fd, &s) && S_ISREG(s.st_mode)) { struct stat t; off_t from = at;
        if (!fstat(other, &t) && t.st_ino != s.st_ino) said(x & 1 ? sendfile(other, fd, x & 2 ? &from : 0, len) : copy_file_range(fd, x & 2 ? &from : 0, other, 0, len, 0), "transfer%d %d %d %ld", x & 3, fd, other, len); } break;
    case 79: if (has("users") && !is_vforked && strcmp(how, "handler")) { gid_t group = 7001 + x / 16 % 2; seteuid(0), setgroups(x / 8 % 2, &group), setegid(x & 1 ? 0 : 7001 + x / 4 % 2), said(seteuid(x & 1 ? 0 : 7001 + x / 2 % 2), "become %d", x & 31); } break;
    case 80: if (has("users")) said(x & 1 ? fchown(fd, x & 2 ? -1 : 7001, 7001 + x / 4 % 2) : chown(pa, x & 2 ? -1 : 7002, 7001 + x / 4 % 2), "chown%d %d %s", x & 7, fd, a); break;
    case 81: if (has("limits")) { struct rlimit l = {x & 1 ? RLIM_INFINITY : 30000, RLIM_INFINITY}; said(setrlimit(RLIMIT_FSIZE, &l), "fsize %d", x & 1); } break;
    case 82: { struct timespec t[] = {{x, 5}, {x, 7}}; if (!said(futimens(fd, t), "futimens %d", fd)) said(fstat(fd, &s) ?: s.st_mtime, "mtime"); break; }
    case 83: said(fstat(fd, &s) ?: S_ISREG(s.st_mode) && has("times") && s.st_mtime < 1 << 30 ? s.st_mtime : 0, "old mtime %d", fd); break;
    case 84: if (has("mappings") && !fstat(fd, &s) && S_ISREG(s.st_mode) && s.st_size) { char *p = mmap(0, s.st_size, PROT_READ, getenv("LD_PRELOAD") ? MAP_SHARED : MAP_PRIVATE, fd, 0);
        if (said(p == MAP_FAILED ? -1 : hash(p, s.st_size), "map %d", fd) > 0) said(pwrite(other, buffer, len, at), "pwrite %d", other), said(hash(p, s.st_size), "mapped"), munmap(p, s.st_size); } break;
    case 85: { int n; if (!fstat(fd, &s) && S_ISREG(s.st_mode)) said(ioctl(fd, FIONREAD, &n) ?: labs(n), "fionread %d", fd); break; }
    }
}

static void *calls(void *is_vforked) { for (int n = 1 + below(5); n--;) call(!!is_vforked); return 0; }
static void handle(int signal) { calls(0); }
static void tick(int signal) { int error = errno; struct stat s; pwrite(NOISE, "x", 1, 0), stat(top, &s), errno = error; }
static void *hum(void *unused) { for (;;) tick(0), usleep(500); }
static void set_timer(int micros) { setitimer(ITIMER_REAL, &(struct itimerval){{0, micros}, {0, micros}}, 0); }
static void reap(pid_t child) { int status; waitpid(child, &status, 0); if (status) said(status, "STATUS"); }
static char **again(int first, int end) { static char a[20], b[20], *list[7]; memcpy(list, args, 4 * sizeof *list), sprintf(list[4] = a, "%d", first), sprintf(list[5] = b, "%d", end); return list; }

int main(int count, char **words) {
    if (count == 2) return observe(words[1]);
    args = words, top = words[1], seed = atol(words[3]), step = atoi(words[4]), with = getenv("WITH") ?: "";
    int end = atoi(words[5]), pair[2]; pthread_t thread; pid_t child;
    if (!step) {
        socketpair(AF_UNIX, SOCK_STREAM, 0, pair);
        if (!fork()) dup2(pair[1], OBSERVER), close(pair[0]), close(1), unsetenv("LD_PRELOAD"), execl(words[0], words[0], words[2], NULL);
        dup2(pair[0], OBSERVER), close_range(3, 20, 0), socketpair(AF_UNIX, SOCK_DGRAM, 0, pair), dup2(pair[0], PAIR), dup2(pair[1], PAIR + 1);
        umask(0), mkdir(top, 0777);
        if (chdir(top)) return 2;
        mkdir("d", 0777), mkdir("e", 0777), dup2(open("noise", O_RDWR | O_CREAT, 0666), NOISE), close_range(3, 20, 0);
    }
    signal(SIGXFSZ, SIG_IGN), signal(SIGUSR1, handle), signal(SIGALRM, tick);
    if (has("timer")) set_timer(20000);
    if (has("hum")) pthread_create(&thread, 0, hum, 0);
    for (; step < end; step++) {
        state = seed << 32 | step, state = next();
        switch (step >= 1 << 20 ? 999 : below(seed & 1 ? 60 : 300)) {
        case 0 ... 1: how = "thread", pthread_create(&thread, 0, calls, 0), pthread_join(thread, 0); break;
        case 2 ... 3: how = "handler", raise(SIGUSR1); break;
        case 4: how = "fork"; if (!(child = fork())) calls(0), below(3) ? exit(0) : below(2) ? _exit(0) : (void)execl("/bin/true", "true", NULL); reap(child); break;
        case 5: how = "vfork"; if (!(child = vfork())) calls(&child), execl("/bin/true", "true", NULL), _exit(1); reap(child); break;
        case 6: how = "spawn"; if (!geteuid() && !getegid()) { posix_spawn_file_actions_t list; posix_spawn_file_actions_init(&list); int from = 3 + below(4); posix_spawn_file_actions_adddup2(&list, from, 3 + below(12));
            int failed = posix_spawn(&child, words[0], &list, 0, again((1 << 20) + step * 8, (1 << 20) + step * 8 + 6), environ); if (!failed) reap(child); said(failed, "spawn"); } break;
        case 7: how = "exec"; if (!geteuid() && !getegid()) said(0, "exec"), set_timer(0), signal(SIGALRM, SIG_IGN), execv(words[0], again(step + 1, end)); break;
        default: how = "main", call(0);
        }
    }
    return 0;
}
