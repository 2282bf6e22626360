// Runs mail-like clients on one machine and tapes every call and answer. It judges nothing.
// See README.md for the commands and the tape's format.
#define _GNU_SOURCE
#include <dirent.h>
#include <errno.h>
#include <fcntl.h>
#include <ftw.h>
#include <grp.h>
#include <linux/capability.h>
#include <mntent.h>
#include <netdb.h>
#include <poll.h>
#include <pthread.h>
#include <setjmp.h>
#include <signal.h>
#include <stdarg.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/file.h>
#include <sys/inotify.h>
#include <sys/mman.h>
#include <sys/sendfile.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <sys/wait.h>
#include <sys/xattr.h>
#include <time.h>
#include <unistd.h>

enum { SECTOR = 512, BLOCK = 8, CELL_BLOCKS = 8, WINDOW = 32768, LARGEST = 2040, KEPT = 200, LOGS = 100, BOXES = 8, DRIFTS = 8, PORT = 9100 };
typedef char Path[64];

static const char *root, *tapes;
static int node, nodes, volumes, volume, tape = -1, udp;
static uint32_t me, changes;
static int64_t until, interval;
static struct sockaddr_in peers[16];

static int64_t now(void) {
    struct timespec t;
    clock_gettime(CLOCK_REALTIME, &t);
    return t.tv_sec * 1000000LL + t.tv_nsec / 1000;
}
static int pick(int n) { return random() % n; }
static int setting(const char *name) { return atoi(getenv(name) ?: "0"); }
static const char *full(const char *path) {
    static char buffers[2][512];
    static int turn;
    snprintf(buffers[turn ^= 1], sizeof buffers[0], "%s/%s", root, path);
    return buffers[turn];
}

// ---- Contents. Every sector names its write, so that any aligned read can be put into words.

typedef struct { uint32_t writer, change, index, count; uint64_t noise[62]; } Sector;

static void stamp(Sector *s, uint32_t writer, uint32_t change, uint32_t index, uint32_t count) {
    *s = (Sector){writer, change, index, count, {0}};
    uint64_t x = ((uint64_t)writer << 32 | change) * 0x9e3779b97f4a7c15 + index * 1021 + count;
    for (int i = 0; i < 62; i++) s->noise[i] = x = (x ^ x >> 29) * 0xbf58476d1ce4e5b9 + 1;
}

// Prints "OFFSET writer.change*sectors,...". A write may be cut only by the edges of the window.
static void describe(FILE *out, const Sector *s, size_t bytes, off_t offset, int cut_at_end) {
    size_t n = bytes / SECTOR, i = 0;
    fprintf(out, "%ld ", offset && n && s->index < s->count ? offset - (off_t)s->index * SECTOR : offset);
    if (!bytes) fputs("empty", out);
    while (i < n) {
        Sector first = s[i], want;
        uint32_t index = i == 0 && offset ? first.index : 0;
        static const char zeros[BLOCK * SECTOR];
        if (i) fputc(',', out);
        if (i + BLOCK <= n && !memcmp(&s[i], zeros, sizeof zeros)) { fputs("0.0*8", out), i += BLOCK; continue; }
        for (; i < n && index < first.count; i++, index++) {
            stamp(&want, first.writer, first.change, index, first.count);
            if (memcmp(&want, &s[i], SECTOR)) break;
        }
        if (first.count && first.index < index && (index == first.count || (i == n && cut_at_end))) {
            fprintf(out, "%u.%u*%u", first.writer, first.change, first.count);
        } else {
            fprintf(out, "BAD-%u.%u*%u", first.writer, first.change, index + !index);
            i += !index || index == first.index;
        }
    }
    if (bytes % SECTOR) fputs(",BAD-ragged*0", out);
}

// ---- The tape. A line is begun before its calls and ended after them, so a kill leaves half a line.

static int64_t longest, longest_began;
static const char *longest_name, *latest_call = "";

static void say(const char *format, ...) {
    va_list a;
    va_start(a, format);
    vdprintf(tape, format, a);
    va_end(a);
}
// A mortal client is killed by a timer: now and then within a quick call, and always within one that waits for long.
static int mortal;
static timer_t killer;
static void kill_in(long microseconds) {
    if (mortal) timer_settime(killer, 0, &(struct itimerspec){.it_value.tv_nsec = microseconds * 1000}, NULL);
}
#define begin(format, ...) (longest = -1, say("%ld " format " |", now(), ##__VA_ARGS__), \
    kill_in(!mortal ? 0 : pick(40) ? 50000 + pick(400000) : 10 + pick(400)))
#define CALL(f, ...) ({ int64_t t = now(); long r = f(__VA_ARGS__); int e = errno; int64_t d = now() - t; \
    if (d > longest) longest = d, longest_began = t, longest_name = #f; \
    latest_call = "in-" #f; errno = e; r; })

static int mounted(void) {
    FILE *table = setmntent("/proc/self/mounts", "r");
    struct mntent *m;
    while ((m = getmntent(table)) && strcmp(m->mnt_dir, root)) {}
    return endmntent(table), m != NULL;
}
static void end(int error, const char *answer) {
    kill_in(0);
    const char *outcome = error < 0 ? "SHORT" : error ? strerrorname_np(error) : "ok";
    if (error == ENOENT && !mounted()) outcome = "UNMOUNTED";
    if (error > 0 && !answer[0]) answer = latest_call;  // A step can have several calls.
    if (longest > 1000000) say(" %ld %s %s:%ld:%ld %s\n", now(), outcome, longest_name, longest_began, longest, answer);
    else say(" %ld %s - %s\n", now(), outcome, answer);
}
// A writer makes no change after its first error, so that what it issued is one unbroken sequence.
// But it tries to fsync the file that it last wrote. If that succeeds, none of those writes may be missing.
static int written_fd = -1, patient = 1;
static uint32_t written_change;
static void close_file(int fd) { written_fd = fd == written_fd ? -1 : written_fd, close(fd); }
static jmp_buf *after_error;  // where a client goes that carries on
static long must(long result) {
    if (result >= 0) return result;
    end(errno, "");
    if (after_error) longjmp(*after_error, 1);
    for (int tries = patient ? 3 : 1; written_fd >= 0 && tries-- && now() < until; usleep(patient * 1000000)) {
        begin("refsync %u", written_change);
        if (!CALL(fsync, written_fd)) end(0, ""), exit(1);
        end(errno, "");
    }
    exit(1);
}
static void done(long result) { must(result), end(0, ""); }

// ---- Changes

// With $HANDLES, root opens a file that keeps its name by the handle that the first machine to open it has left beside the tapes.
static int open_file(const char *path, int flags) {
    if (!setting("HANDLES") || geteuid() || flags & O_CREAT || !(strstr(path, "/log/") || strstr(path, "/cell/"))) return CALL(open, full(path), flags, 0644);
    union { struct file_handle handle; char bytes[sizeof(struct file_handle) + MAX_HANDLE_SZ]; } h = {.handle.handle_bytes = MAX_HANDLE_SZ};
    char name[512];
    snprintf(name, sizeof name, "%s/%s.handle", tapes, path);
    for (char *c = name + strlen(tapes) + 1; (c = strchr(c, '/'));) *c = '-';
    int kept = open(name, O_RDONLY), is_known = kept >= 0 && read(kept, &h, sizeof h) == sizeof h, fd, mount_id;
    if (kept >= 0) close(kept);
    if (is_known) {
        sprintf(name, "%s/v%d", root, atoi(path + 1));  // Opening the mount's top would need the root volume.
        int top = CALL(open, name, O_RDONLY | O_DIRECTORY);
        if (top < 0) return -1;
        fd = CALL(open_by_handle_at, top, &h.handle, flags);
        int error = errno;
        return close(top), errno = error, fd;
    }
    if ((fd = CALL(open, full(path), flags)) >= 0 && !name_to_handle_at(fd, "", &h.handle, &mount_id, AT_EMPTY_PATH) && (kept = open(name, O_WRONLY | O_CREAT | O_EXCL, 0644)) >= 0)
        if (write(kept, &h, sizeof h) != sizeof h || close(kept)) exit(2);
    return fd;
}
static int open_taped(const char *path, int flags) {
    if (flags & O_CREAT) changes++, begin("create %s", path); else begin("open %s", path);
    int fd = open_file(path, flags);
    return done(fd), fd;
}
// With `threaded`, each write and fsync is made by a thread of its own, which the first thread waits for.
static int threaded, append_flag, by_syncfs;
typedef struct { int fd, error; off_t offset; struct iovec data; long result; } Job;
static void *work(void *p) {
    Job *j = p;
    j->result = !j->data.iov_base ? (by_syncfs ? CALL(syncfs, j->fd) : CALL(fsync, j->fd)) : j->offset >= 0 ? CALL(pwrite, j->fd, j->data.iov_base, j->data.iov_len, j->offset)
              : append_flag ? CALL(pwritev2, j->fd, &j->data, 1, 0, append_flag) : CALL(write, j->fd, j->data.iov_base, j->data.iov_len);
    return j->error = errno, NULL;
}
static long perform(Job job) {
    pthread_t thread;
    if (threaded && !pthread_create(&thread, NULL, work, &job)) pthread_join(thread, NULL); else work(&job);
    return errno = job.error, job.result;
}
static long write_stamped(int fd, off_t offset, int sectors) {
    static Sector data[LARGEST] __attribute__((aligned(4096)));
    for (int i = 0; i < sectors; i++) stamp(&data[i], me, changes, i, sectors);
    long size = sectors * SECTOR, n = perform((Job){fd, 0, offset, {data, size}});
    if (n >= 0 && n != size) end(-1, ""), exit(1);
    if (n >= 0) written_fd = fd, written_change = changes;
    return n;
}
static void append(int fd, const char *path, off_t offset, int sectors) {
    changes++, begin("append %s %d", path, sectors), done(write_stamped(fd, offset, sectors));
}
static void put(int fd, const char *path, int block, int sectors) {
    changes++, begin("put %s %d %d", path, block, sectors), done(write_stamped(fd, block * BLOCK * SECTOR, sectors));
}
static void rename_taped(const char *from, const char *to) {
    changes++, begin("rename %s %s", from, to), done(CALL(rename, full(from), full(to)));
}
static void unlink_taped(const char *path) { changes++, begin("unlink %s", path), done(CALL(unlink, full(path))); }

// Always called on what the writer changed last, so it covers all its changes so far.
static int64_t due;
static void pace(void) { due = (due < now() - 200000 ? now() : due) + pick(2 * interval + 1); }
static void commit(int fd) { pace(), begin("fsync"), done(perform((Job){fd})); }
static void commit_directory(const char *path) {
    Path directory;
    snprintf(directory, sizeof directory, "%.*s", (int)(strrchr(path, '/') - path), path);
    int fd = open_taped(directory, O_RDONLY | (pick(2) ? O_DIRECTORY : 0));
    commit(fd), close_file(fd);
}
static void rest(void) {
    int64_t wait = due - now();
    if (wait > 0) usleep(wait);
}

// The side channel: tells a reader that an fsync has returned. Its next read is causally later.
typedef struct { uint32_t writer, change; Path path; } Notice;

static void tell(const char *path, int percent) {
    Notice notice = {me, changes, ""};
    strcpy(notice.path, path);
    for (int i = 0; i < nodes * 4; i++) {
        if (pick(100) >= percent * 2) continue;
        struct sockaddr_in to = peers[i / 4];
        to.sin_port = htons(PORT + volume * 4 + i % 4);
        sendto(udp, &notice, sizeof notice, MSG_DONTWAIT, (void *)&to, sizeof to);
    }
}
static int mail_size(void) { return 2 + pick(pick(4) ? 3 : 15); }

// ---- Clients

static void appender(void) {  // O_APPEND to mailboxes that other machines append to as well
    Path paths[6];
    int fds[6], keep_open = pick(2), sync = pick(4) ? 0 : pick(2) ? O_SYNC : O_DSYNC;
    threaded = !pick(4), append_flag = pick(6) ? 0 : RWF_APPEND;
    for (int i = 0; i < 6; i++) sprintf(paths[i], "v%d/log/%d", volume, i ? pick(LOGS) : pick(4)), fds[i] = -1;
    while (now() < until) {
        int i = pick(6), synced = pick(3);
        if (fds[i] < 0) fds[i] = open_taped(paths[i], O_WRONLY | sync | (append_flag ? 0 : O_APPEND));
        append(fds[i], paths[i], -1, synced ? mail_size() : 1);
        if (sync) pace(), begin("fsync O_SYNC"), end(0, ""), tell(paths[i], 1);  // no call: the write was its own fsync
        else if (synced) commit(fds[i]), tell(paths[i], 1);
        if (!keep_open) close_file(fds[i]), fds[i] = -1;
        if (pick(2)) rest();
    }
}
static void trickler(void) {  // appends so seldom to each mailbox that its pollers' entries outlast a lease term
    for (Path path; now() < until; rest()) {
        int fd = (sprintf(path, "v%d/log/%d", volume, pick(LOGS)), open_taped(path, O_WRONLY | O_APPEND));
        append(fd, path, -1, 2), commit(fd), close_file(fd);
    }
}
static void spooler(void) {  // appends to a name that every machine now and then replaces, and tapes the inode that it got
    Path path, temporary;
    char inode[32];
    struct stat st;
    sprintf(path, "v%d/list/spool", volume), sprintf(temporary, "v%d/list/%u.spool", volume, me), umask(0);
    for (int rotates = 1; now() < until; rotates = !pick(20), usleep(pick(400000))) {
        begin("%s %s", rotates ? "rotate" : "spool", path);
        int fd = must(CALL(open, full(rotates ? temporary : path), O_WRONLY | O_APPEND | (rotates ? O_CREAT | O_EXCL : 0), 0666));
        if (pick(2)) usleep(pick(5000));
        if (rotates || pick(2)) must(CALL(write, fd, "mail", 4)), must(CALL(fsync, fd));
        must(CALL(fstat, fd, &st)), close(fd);
        if (rotates) must(CALL(rename, full(temporary), full(path)));
        sprintf(inode, "%lu", st.st_ino), end(0, inode);
    }
}
static void crowder(void) {  // many on one file, through the mount
    Path path;
    sprintf(path, "v%d/log/0", volume);
    for (int fd = open_taped(path, O_WRONLY | O_APPEND); now() < until; rest()) append(fd, path, -1, 2), commit(fd), tell(path, 1);
}
static void ranger(void) {  // a byte of one file guards the whole of another, which stays open
    Path locks, paths[2];
    int fds[2], command = pick(3) ? F_SETLKW : F_OFD_SETLKW, fd = (sprintf(locks, "v%d/log/locks", volume), open_taped(locks, O_RDWR));
    for (int i = 0; i < 2; i++) sprintf(paths[i], "v%d/log/range%d", volume, i), fds[i] = open_taped(paths[i], O_RDWR);
    for (patient = 0; now() < until; rest()) {
        int i = pick(2), shared = !pick(3);
        struct flock range = {.l_type = shared ? F_RDLCK : F_WRLCK, .l_start = i, .l_len = shared && !i ? 2 : 1};
        struct stat st, later;
        begin("lock %s", paths[i]), done(CALL(fcntl, fd, command, &range));
        begin("fstat %s", paths[i]), done(CALL(fstat, fds[i], &st));
        if (shared || !pick(4)) usleep(10000);
        if (shared) pace(), begin("steady %s", paths[i]), must(CALL(fstat, fds[i], &later)), end(0, st.st_size == later.st_size ? "same" : "differs");
        else if (append(fds[i], paths[i], st.st_size, 2), pick(2)) commit(fds[i]), tell(paths[i], 2);
        range.l_type = F_UNLCK;
        begin("unlock %s", paths[i]), done(CALL(fcntl, fd, command, &range));
    }
}
static void dotlocker(void) {  // the lock is a file, which the nodes' `lock_files` lists
    Path path, dot;
    sprintf(path, "v%d/log/dot", volume), sprintf(dot, "v%d/list/dot.lock", volume), patient = 0;
    for (int fd = open_taped(path, O_RDWR), held; now() < until; rest()) {
        struct stat st;
        begin("lock %s", path);
        while ((held = CALL(open, full(dot), O_WRONLY | O_CREAT | O_EXCL, 0644)) < 0 && errno == EEXIST && now() < until + 15000000) usleep(30000);
        done(held), close(held), begin("fstat %s", path), done(CALL(fstat, fd, &st));
        if (!pick(2)) usleep(20000);
        if (append(fd, path, st.st_size, 2), pick(2)) commit(fd), tell(path, 2); else pace();
        begin("unlock %s", path), done(CALL(unlink, full(dot)));
    }
}
static void locker(void) {  // finds the end and writes there: only the lock keeps writers apart
    patient = 0;
    while (now() < until) {
        Path path;
        int bsd = pick(2);
        sprintf(path, "v%d/log/%s", volume, bsd ? "flock" : "fcntl");
        int fd = open_taped(path, O_RDWR);
        struct flock range = {.l_type = F_WRLCK, .l_len = 1};
        struct stat st;
        begin("lock %s", path), done(bsd ? CALL(flock, fd, LOCK_EX) : CALL(fcntl, fd, F_SETLKW, &range));
        begin("fstat %s", path), done(CALL(fstat, fd, &st));
        if (!pick(4)) usleep(10000);
        append(fd, path, st.st_size, 2);
        if (pick(3)) commit(fd), tell(path, 2);
        range.l_type = F_UNLCK;
        begin("unlock %s", path), done(bsd ? CALL(flock, fd, LOCK_UN) : CALL(fcntl, fd, F_SETLK, &range));
        close_file(fd), rest();
    }
}
static void overwrite(int files, int writes_per_fsync, int told_percent) {  // in place, over several files
    Path paths[32];
    int fds[32], blocks[32] = {0};
    for (int i = 0; i < files; i++) {
        sprintf(paths[i], "v%d/cell/%u.%d", volume, me, i);
        fds[i] = open_taped(paths[i], O_RDWR | O_CREAT | O_EXCL);
    }
    while (now() < until) {
        int i = pick(files), block = pick(CELL_BLOCKS);
        if (block >= blocks[i]) block = blocks[i]++;
        put(fds[i], paths[i], block, BLOCK);
        if (!pick(writes_per_fsync)) commit(fds[i]), tell(paths[i], told_percent);
        if (writes_per_fsync > 10) usleep(pick(10000)); else if (pick(2)) rest();
    }
}
static void overwriter(void) { threaded = !pick(3), overwrite(3, 2, 1); }
static void lazy(void) { threaded = !pick(3), overwrite(4, 100, 20); }                    // long runs without an fsync
static void cold(void) { interval = 500000, overwrite(24, 1, 100); }  // so seldom that readers cache

static void shaper(void) {  // truncates, punches holes and sets an attribute, through two links to each file
    Path paths[4], mark;
    int fds[4];
    for (int i = 0; i < 4; i++) {
        sprintf(paths[i], "v%d/cell/%u.%d", volume, me, i);
        if (i % 2) changes++, begin("link %s %s", paths[i - 1], paths[i]), done(CALL(link, full(paths[i - 1]), full(paths[i])));
        fds[i] = open_taped(paths[i], i % 2 ? O_RDWR : O_RDWR | O_CREAT | O_EXCL);
    }
    for (interval *= 2; now() < until; rest()) {
        int i = pick(4), block = pick(CELL_BLOCKS), fd = fds[i], kind = pick(12), size = BLOCK * SECTOR;
        if (kind > 5) put(fd, paths[i], block, BLOCK); else changes++;
        if (kind == 0) begin("truncate %s %d", paths[i], block), done(pick(2) ? CALL(ftruncate, fd, block * size) : CALL(truncate, full(paths[i]), block * size));
        if (kind == 1) begin("punch %s %d", paths[i], block), done(CALL(fallocate, fd, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, block * size, size));
        if (kind == 2) begin("zero %s %d", paths[i], block), done(CALL(fallocate, fd, FALLOC_FL_ZERO_RANGE, block * size, size));
        if (kind == 3) begin("grow %s %d", paths[i], block + 1), done(CALL(fallocate, fd, 0, block * size, size));
        if (kind == 4 || kind == 5) begin("mark %s", paths[i]), done(CALL(fsetxattr, fd, "user.mark", mark, sprintf(mark, "%u.%u*1", me, changes), 0));
        if (pick(2)) commit(fd), sprintf(mark, pick(4) ? "%s" : "%s@", paths[i ^ pick(2)]), tell(mark, 10);
    }
}
static void bulky(void) {  // overwrites a file with the largest write that is promised to be atomic
    Path path;
    sprintf(path, "v%d/swap/%u.big", volume, me), interval = 3000000;
    for (int fd = open_taped(path, O_RDWR | O_CREAT | O_EXCL); now() < until; rest()) put(fd, path, 0, LARGEST), commit(fd), tell(path, 5);
}
static void burster(void) {  // on node 1 only: writes as fast as it is allowed to
    Path path;
    sprintf(path, "v%d/swap/%u.big", volume, me);
    for (int fd = open_taped(path, O_RDWR | O_CREAT | O_EXCL); now() < until;)
        if (node != 1) sleep(1); else if (put(fd, path, 0, LARGEST), !pick(16)) commit(fd);
}

static void write_new(const char *path, int sectors) {
    int fd = open_taped(path, O_WRONLY | O_CREAT | O_EXCL);
    put(fd, path, 0, sectors), commit(fd), close_file(fd);
}
static void swapper(void) {  // replaces an index by renaming over it
    Path path, temporary;
    sprintf(path, "v%d/swap/%u.index", volume, me), sprintf(temporary, "v%d/swap/%u.tmp", volume, me);
    while (now() < until)
        write_new(temporary, mail_size()), rename_taped(temporary, path), commit_directory(path), tell(path, 3), rest();
}
static void deliverer(void) {  // Maildir: deliver, and later file away or expunge
    Path recent[16] = {""}, tmp, cur;
    for (int n = 0; now() < until; n++, rest()) {
        char *new = recent[n % 16];
        if (*new && pick(8)) unlink_taped(new), commit_directory(new), tell(new, 2);
        else if (*new) strcpy(cur, new), memcpy(strstr(cur, "new"), "cur", 3), rename_taped(new, cur), commit_directory(cur), tell(cur, 2);
        int box = pick(BOXES);
        sprintf(tmp, "v%d/box%d/tmp/%u.%d", volume, box, me, n), sprintf(new, "v%d/box%d/new/%u.%d", volume, box, me, n);
        write_new(tmp, pick(50) ? mail_size() : 1 + pick(512));
        int by_link = pick(2);
        if (by_link) changes++, begin("link %s %s", tmp, new), done(CALL(link, full(tmp), full(new)));
        else rename_taped(tmp, new);
        commit_directory(new), tell(new, 3);
        if (by_link) unlink_taped(tmp);
    }
}
static void postman(void) {  // delivers as Postfix and Exim do: it never syncs the directory
    Path tmp, new;
    by_syncfs = 0;
    for (int n = 0; now() < until; n++) {
        int box = pick(BOXES), by_link = pick(2);
        sprintf(tmp, "v%d/box%d/tmp/%u.%d", volume, box, me, n), sprintf(new, "v%d/box%d/new/%u.%d", volume, box, me, n);
        write_new(tmp, mail_size()), rest();  // Most faults then begin between the fsync and the new name.
        if (by_link) changes++, begin("link %s %s", tmp, new), done(CALL(link, full(tmp), full(new)));
        else rename_taped(tmp, new);
        if (by_link) unlink_taped(tmp);
    }
}
static void mover(void) {  // exchanges names, and moves a directory with a file in it from parent to parent
    Path a, b, folder, file, to;
    sprintf(a, "v%d/swap/%u.a", volume, me), sprintf(b, "v%d/swap/%u.b", volume, me), write_new(a, 2), write_new(b, 2);
    for (int n = 0; now() < until; n++) {
        sprintf(folder, "v%d/swap/%u.d%d", volume, me, n), sprintf(file, "%s/%u.f", folder, me);
        changes++, begin("mkdir %s", folder), done(CALL(mkdir, full(folder), 0755)), write_new(file, 3);
        for (int step = 0; step < 4; step++, rest()) {
            sprintf(to, "v%d/box%d/%u.d%d-%d", volume, pick(BOXES), me, n, step);
            rename_taped(folder, to), strcpy(folder, to), commit_directory(folder), tell(file, 3);
            sprintf(file, "%s/%u.f", folder, me), tell(file, 10), rest();
            changes++, begin("exchange %s %s", a, b), done(CALL(renameat2, AT_FDCWD, full(a), AT_FDCWD, full(b), RENAME_EXCHANGE));
            if (pick(2)) commit_directory(a), tell(pick(2) ? a : b, 5);
        }
        rename_taped(file, a), changes++, begin("rmdir %s", folder), done(CALL(rmdir, full(folder)));
    }
}
static void lister(void) {  // lists a directory slowly, while names come and go beside those that stay
    Path path, junk;
    sprintf(path, "v%d/list", volume);
    for (int n = 0; now() < until;) {
        int fd = open_taped(path, O_RDONLY | O_DIRECTORY), seen[KEPT] = {0}, once = 0, number;
        char buffer[1024], answer[32];
        begin("list %s", path);
        for (long size; (size = must(CALL(getdents64, fd, buffer, sizeof buffer))); usleep(150000)) {
            for (struct dirent64 *d = (void *)buffer; (char *)d < buffer + size; d = (void *)d + d->d_reclen)
                if (sscanf(d->d_name, "kept%d", &number) == 1) seen[number]++;
            sprintf(junk, "%s/%u.%d", path, me, n++), must(CALL(symlink, "x", full(junk)));
            if (n > 3) sprintf(junk, "%s/%u.%d", path, me, n - 4), must(CALL(unlink, full(junk)));
        }
        for (int i = 0; i < KEPT; i++) once += seen[i] == 1;
        sprintf(answer, "%d %d", once, KEPT), end(0, answer), close(fd);
    }
}
static void claimer(void) {  // every machine races for the same name, five times a second
    while (usleep(200000 - now() % 200000), now() < until) {
        Path path;
        sprintf(path, "v%d/claim/%ld", volume, now() / 200000);
        changes++, begin("claim %s", path);
        int fd = CALL(open, full(path), O_WRONLY | O_CREAT | O_EXCL, 0644);
        if (fd < 0 && errno == EEXIST) { end(0, "taken"); continue; }
        must(write_stamped(must(fd), 0, 1)), must(CALL(fsync, fd)), end(0, "won"), close_file(fd);
    }
}

static void drifter(void) {  // appends and never fsyncs, so that it has writes to lose when it is killed
    Path path;
    sprintf(path, "v%d/log/drift%d-%d", volume, node, pick(DRIFTS));
    for (int fd = open_taped(path, O_WRONLY | O_APPEND); now() < until; usleep(pick(3) ? 2500000 + pick(1500000) : pick(300000))) append(fd, path, -1, 1);
}
static void seeker(void) {  // under the library: appends beside its machine's other processes, and later asks for its offset
    Path path;
    char offset[32];
    for (; now() < until; rest()) {
        int fd = (sprintf(path, "v%d/log/drift%d-%d", volume, node, pick(2)), open_taped(path, (pick(2) ? O_WRONLY : O_RDWR) | O_APPEND));
        do append(fd, path, -1, mail_size()); while (pick(2));
        if (pick(2)) usleep(pick(pick(8) ? 5000 : 900000));
        begin("offset %s", path), sprintf(offset, "%ld", must(CALL(lseek, fd, 0, SEEK_CUR))), end(0, offset);
        commit(fd), close_file(fd);
    }
}
// Leaves an append to a child, which has closed the lock's descriptor and opens the file itself. They share one tape.
static void delegate(const char *path, int lock) {
    int status;
    pid_t child = fork();
    if (!child) {
        int fd = (close(lock), open(full(path), O_WRONLY | O_APPEND));
        if (fd < 0) exit(1);
        usleep(pick(40000)), append(fd, path, -1, 1), commit(fd), exit(0);
    }
    if (child < 0 || waitpid(child, &status, 0) < 0 || status) exit(1);
    changes++, pace();
}
static void straddler(void) {  // appends to a file under a lock that is in the next volume
    Path path, lock;
    char size[32];
    int kind = pick(2), fd, held;
    sprintf(path, "v%d/log/far%d", volume, kind), sprintf(lock, "v%d/log/guard%d", volume % volumes + 1, kind);
    for (patient = 0, fd = open_taped(path, O_WRONLY | O_APPEND); now() < until; rest()) {
        struct stat st;
        begin("farlock %s", lock), held = must(CALL(open, full(lock), O_RDWR));
        done(kind ? CALL(flock, held, LOCK_EX) : CALL(lockf, held, F_LOCK, 0));
        begin("fstat %s", path), must(CALL(fstat, fd, &st)), sprintf(size, "%ld", st.st_size), end(0, size);
        if (setting("DELEGATES")) {
            delegate(path, held);
        } else {
            usleep(pick(40000)), append(fd, path, -1, 1);
            if (pick(2)) commit(fd); else pace();
        }
        begin("farunlock %s", lock), done(kind ? CALL(flock, held, LOCK_UN) : CALL(lockf, held, F_ULOCK, 0)), close(held);
    }
}

// One process that writes to two volumes, with a tape for each. After an error on one volume it tries
// one more write and fsync on the same descriptor, and then goes on for a while with the other volume.
enum { SECOND_TAPE = 8 };  // added to the client's id
static void open_tape(const char *kind);
static void spanner(void) {
    static struct { uint32_t me, changes; int volume, tape, fds[2], blocks[2], last, errors; Path paths[2]; } sides[2], *s;
    static jmp_buf failed;
    int quiet = pick(3);  // It seldom writes to the first volume, where readers then get leases, and never waits for an fsync there.
    for (int i = 0; i < 2; i++) {
        if (i) {
            me += SECOND_TAPE, changes = 0, volume = volume + 8 <= volumes ? volume + 8 : volume % volumes + 1, open_tape("tape");
            say("%d %d spanner %s\n", node, volume, getenv("LD_PRELOAD") ? "library" : "mount");
        }
        s = &sides[i], sprintf(s->paths[0], "v%d/cell/%u.0", volume, me), sprintf(s->paths[1], "v%d/swap/%u.tail", volume, me);
        for (int f = 0; f < 2; f++) s->fds[f] = open_taped(s->paths[f], O_RDWR | O_CREAT | O_EXCL | (f ? O_APPEND : 0));
        s->me = me, s->changes = changes, s->volume = volume, s->tape = tape;
    }
    after_error = &failed;
    if (setjmp(failed) && (s->changes = changes, !s->errors++) && until > now() + 6000000) until = now() + 6000000;
    while (now() < until && sides[0].errors + sides[1].errors < 4) {
        usleep(pick(40000));
        if ((s = &sides[!!pick(quiet ? 30 : 2)])->errors > 1) continue;
        me = s->me, changes = s->changes, volume = s->volume, tape = s->tape;
        int unsynced = quiet && s == sides, f = s->last = s->errors ? s->last : !unsynced && !pick(4), block = s->blocks[f]++;
        put(s->fds[f], s->paths[f], f ? block : block % CELL_BLOCKS, BLOCK);
        if (s->errors || (!unsynced && !pick(4))) commit(s->fds[f]), tell(s->paths[0], 10);
        s->changes = changes, s->errors *= 2;
        if (unsynced) changes = 0, tell(s->paths[0], 50);  // Readers are promised nothing of it.
    }
}

// ---- Users. The tenant keeps mail in a sticky directory. The intruder and the hoarder are other users, who try to harm it.

enum { TENANT = 61001, INTRUDER, HOARDER, ORDINARY };
static void become(uid_t user) {
    if (setgroups(0, NULL) || setgid(user) || setuid(user)) exit(2);
}
static int refused(long result) {
    if (result < 0 && errno != EACCES && errno != EPERM && errno != ENOENT && errno != EEXIST && errno != ESTALE) must(result);
    return result < 0;
}
static void tenant(void) {
    Path box;
    sprintf(box, "v%d/users/box%d", volume, node), become(TENANT);
    for (struct stat st; now() < until; usleep(pick(60000))) {
        begin("lodge %s", box), refused(CALL(unlink, full(box)));
        int fd = CALL(open, full(box), O_WRONLY | O_CREAT | O_EXCL, 0600);
        if (refused(fd)) { end(0, "occupied"); continue; }
        must(CALL(write, fd, "mail", 4)), must(CALL(fsync, fd)), usleep(10000), must(CALL(fstat, fd, &st));
        refused(CALL(unlink, full(box))), end(0, st.st_nlink && (st.st_mode & 0777) == 0600 ? "kept" : "harmed"), close(fd);
    }
}
static void intruder(void) {
    Path mine, box, secret;
    sprintf(mine, "v%d/users/%u", volume, me), sprintf(secret, "v%d/users/secret", volume), become(INTRUDER);
    for (struct stat st; now() < until; usleep(pick(30000))) {
        int fd, allowed = 0, kind = pick(8);
        sprintf(box, "v%d/users/box%d", volume, 1 + pick(nodes)), begin("trespass %s %d", box, kind);
        if (kind == 0) allowed = !refused(CALL(open, full(secret), pick(2) ? O_RDONLY : O_WRONLY));
        else if (kind == 1) allowed = !refused(CALL(chmod, full(secret), 0666)) || !refused(CALL(truncate, full(secret), 0)) || !refused(CALL(unlink, full(secret)));
        else if (kind == 2 && !refused(fd = CALL(open, full(box), O_RDONLY))) must(CALL(fstat, fd, &st)), allowed = st.st_uid == TENANT, close(fd);
        else if (kind > 2 && !refused(fd = CALL(open, full(mine), O_WRONLY | O_CREAT, 0644)))
            close(fd), refused(CALL(rename, full(mine), full(box))), refused(CALL(unlink, full(box)));
        end(0, allowed ? "allowed" : "refused");
    }
}
static void hoarder(void) {  // takes as many locks on its own file as it may, and splits one
    Path path;
    sprintf(path, "v%d/users/%u", volume, me), become(HOARDER);
    for (; now() < until; sleep(5)) {
        begin("hoard %s", path);
        int fd = must(CALL(open, full(path), O_RDWR | O_CREAT, 0600)), n = 0;
        for (end(0, ""); n < 1024 && now() < until; n++, usleep(2000)) {
            begin("hoard %s", path);
            if (CALL(fcntl, fd, F_SETLK, &(struct flock){.l_type = F_WRLCK, .l_start = n * 4, .l_len = 3}) && errno != ENOLCK) must(-1);
            end(0, "");
        }
        begin("hoard %s", path);
        if (CALL(fcntl, fd, F_SETLK, &(struct flock){.l_type = F_UNLCK, .l_start = 1, .l_len = 1}) && errno != ENOLCK) must(-1);
        end(0, ""), close(fd);
    }
}
static void set_capabilities(struct __user_cap_data_struct *sets) {  // On x86-64, the library does not see this.
    struct __user_cap_header_struct header = {_LINUX_CAPABILITY_VERSION_3, 0};
    long result = SYS_capset;
#ifdef __x86_64__
    __asm__ volatile("syscall" : "+a"(result) : "D"(&header), "S"(sets) : "rcx", "r11", "memory");
#else
    result = syscall(SYS_capset, &header, sets);
#endif
    if (result) exit(2);
}
static void shedder(void) {  // a busy process of root's, which now and then gives up its right to the tenant's directory
    Path home, mail;
    struct stat st;
    struct __user_cap_data_struct all[2], none[2];
    syscall(SYS_capget, &(struct __user_cap_header_struct){_LINUX_CAPABILITY_VERSION_3, 0}, all);
    memcpy(none, all, sizeof all), none[0].effective = none[1].effective = 0;
    sprintf(home, "v%d/users/%u", volume, me), sprintf(mail, "v%d/users/%u/cur", volume, me), begin("lodge %s", home);
    must(CALL(mkdir, full(home), 0700)), must(CALL(mkdir, full(mail), 0700)), done(CALL(chown, full(home), TENANT, TENANT));
    for (; now() < until; usleep(pick(400000))) {
        int by_libc = pick(2), allowed = 0;
        begin("shed %s %s", mail, by_libc ? "seteuid" : "capset");
        for (int n = 30 + pick(40); n--; usleep(500)) must(CALL(stat, full(mail), &st));
        if (!by_libc) set_capabilities(none); else if (seteuid(INTRUDER)) exit(2);
        for (int64_t counts = now() + (by_libc ? 0 : 10000), asked; (asked = now()) < counts + 15000; usleep(500))
            allowed |= !refused(CALL(stat, full(mail), &st)) && asked >= counts;
        if (!by_libc) set_capabilities(all); else if (seteuid(0)) exit(2);
        end(0, allowed ? "allowed" : "refused");
    }
}

typedef struct { Notice notice; int fd; off_t end; } Known;
static Sector seen[LARGEST + 1] __attribute__((aligned(4096)));
static int sending, was_cut_short;

// Reads with sendfile or splice, up to the count of 0 that means the end. Nothing else refreshes the kernel's cache.
static long send_from(int fd, off_t offset, long want, int by_splice) {
    static int memory, pipes[2];
    if (!memory && (memory = memfd_create("sent", 0), pipe(pipes))) exit(2);
    long n = 0, step = 1;
    for (lseek(memory, 0, SEEK_SET); n < want && step > 0; n += step) {
        step = by_splice ? CALL(splice, fd, &offset, pipes[1], NULL, want - n, 0) : CALL(sendfile, memory, fd, &offset, want - n);
        if (step < 0) return -1;
        was_cut_short = !by_splice && n && (step || was_cut_short);  // A later call may send a later write.
        if (step && (by_splice ? read(pipes[0], (char *)seen + n, step) : pread(memory, (char *)seen + n, step, n)) != step) exit(2);
    }
    return n;
}
// Keeps a message open while its owner replaces or removes it, and reads it again later.
static void keep(int fd, const char *path) {
    static struct { int fd; Path path; Sector first; int64_t since; } kept[3], *k;
    Sector again;
    if ((k = &kept[pick(3)])->fd && now() < k->since + 3000000) return (void)close(fd);
    if (k->fd) {
        begin("reread %s %ld", k->path, k->since);
        long n = CALL(pread, k->fd, &again, SECTOR, 0);
        end(n < 0 ? errno : 0, n == SECTOR && !memcmp(&again, &k->first, SECTOR) ? "same" : "differs"), close(k->fd);
    }
    k->fd = fd, k->first = seen[0], k->since = now(), strcpy(k->path, path);
}
static void look(Known *k) {
    Path path;
    char text[32768] = "", *mark = strchr(strcpy(path, k->notice.path), '@');
    int log = !!strstr(path, "/log/"), lasting = log || strstr(path, "/cell/"), how = sending && !mark ? 1 + pick(2) : 0;
    long want = how && log ? 4 * WINDOW : lasting ? WINDOW : sizeof seen, n = -1;
    struct stat st = {0};
    begin("read %s %u %u%s", path, k->notice.writer, k->notice.change, (char *[]){"", " sendfile", " splice"}[how]);
    if (mark) *mark = 0;
    if (k->fd < 0) k->fd = open_file(path, O_RDONLY), k->end = -1;
    int ready = k->fd >= 0 && !(log && (!how || k->end < 0) && CALL(fstat, k->fd, &st));
    off_t size = !log ? 0 : how && k->end >= 0 ? k->end : st.st_size, offset = size > 8192 ? (size - 8192) / SECTOR * SECTOR : 0;
    if (ready && mark) n = CALL(fgetxattr, k->fd, "user.mark", text + sprintf(text, "0 0 0 "), 64), errno = errno == ENODATA ? ENOENT : errno;
    else if (ready) n = how ? send_from(k->fd, offset, want, how == 2) : CALL(pread, k->fd, seen, want, offset);
    if (n < 0) end(errno, ""), usleep(20000);
    else if (mark) end(0, text);
    else {  // The size is -1 if the end was not reached.
        FILE *out = fmemopen(text, sizeof text - 1, "w");
        fprintf(out, "%ld %ld ", !how || !log ? st.st_size : n == want ? -1 : offset + n, offset + n);
        describe(out, seen, n, offset, log && n == want), fputs(how && was_cut_short ? " in-pieces" : "", out), fclose(out);
        end(0, text), k->end = how && n == want ? -1 : offset + n;
    }
    if (k->fd >= 0 && n > 0 && !lasting && !strstr(path, ".big")) keep(k->fd, path), k->fd = -1;
    if (k->fd >= 0 && (n < 0 || !lasting || !pick(sending ? 200 : 20))) close(k->fd), k->fd = -1;
}
// Reads at once what it is told of, and otherwise reads again what it has heard of before.
static void reader(void) {
    static Known known[96];
    struct sockaddr_in here = {.sin_family = AF_INET, .sin_port = htons(PORT + volume * 4 + sending * 2 + !!getenv("LD_PRELOAD"))};
    if (bind(udp, (void *)&here, sizeof here)) exit(2);
    int count = 0, room = sending ? 16 : 96;
    for (int64_t next = 0; now() < until;) {
        Notice notice;
        Known *told = NULL;
        poll(&(struct pollfd){udp, POLLIN, 0}, 1, 25);
        while (recv(udp, &notice, sizeof notice, MSG_DONTWAIT) == sizeof notice) {
            int i = 0;
            while (i < count && strcmp(known[i].notice.path, notice.path)) i++;
            if (i == count) {  // Cells have places of their own, so that they stay warm.
                if (count < room) count++;
                else if (i = strstr(notice.path, "/cell/") ? pick(room * 3 / 4) : room - 1 - pick(room / 4), known[i].fd >= 0) close(known[i].fd);
                known[i].fd = -1;
            }
            (told = &known[i])->notice = notice;
        }
        if (told) look(told);
        if (count && now() > next) look(&known[pick(count)]), next = now() + 25000;
    }
}

static void sender(void) { sending = 1, reader(); }

static void browser(void) {  // reads any part of a mailbox, and so what has aged
    Path path;
    char text[4096];
    for (struct stat st; now() < until; usleep(pick(40000))) {
        sprintf(path, "v%d/log/%d", volume, pick(pick(2) ? 4 : LOGS)), begin("read %s 0 0", path);
        long n = -1, offset = 0, fd = open_file(path, O_RDONLY);
        if (fd >= 0 && !CALL(fstat, fd, &st)) offset = pick(st.st_size / SECTOR + 1) * SECTOR, n = CALL(pread, fd, seen, WINDOW, offset);
        if (n < 0) end(errno, "");
        else {
            FILE *out = fmemopen(text, sizeof text, "w");
            fprintf(out, "%ld %ld ", n == WINDOW ? -1 : st.st_size, offset + n), describe(out, seen, n, offset, n == WINDOW), fclose(out);
            end(0, text);
        }
        if (fd >= 0) close(fd);
    }
}
static void poll_size(const char *path) {  // That is taped as an empty read at the mailbox's end.
    struct stat st;
    char text[80];
    begin("read %s 0 0", path);
    if (CALL(stat, full(path), &st)) end(errno, "");
    else sprintf(text, "%1$ld %1$ld %1$ld empty", st.st_size), end(0, text);
}
static void poller(void) {  // only asks for a mailbox's size, as an idle IMAP process does
    Path path;
    for (sprintf(path, "v%d/log/%d", volume, pick(LOGS)); now() < until; usleep(pick(1000000))) poll_size(path);
}

enum { LISTED = 8192 };
static char listed[LISTED][24];
static int list_names(const char *path) {
    DIR *directory = (DIR *)CALL((long)opendir, full(path));
    int n = must(directory ? 0 : -1);
    for (struct dirent *d; errno = 0, n < LISTED && (d = (struct dirent *)CALL((long)readdir, directory));)
        if (d->d_name[0] != '.') sprintf(listed[n++], "%.23s", d->d_name);
    return must(-errno), closedir(directory), n;
}
static void scanner(void) {  // lists a Maildir and looks for its names again, or lists the mailboxes and asks for their sizes
    static char text[sizeof listed + 1];
    Path directory, path;
    for (; now() < until; usleep(pick(100000))) {
        if (!pick(4)) {
            sprintf(directory, "v%d/log", volume), begin("browse %s", directory);
            int n = list_names(directory), in_order = pick(2);
            end(0, "");
            for (int i = 0; i < 16; i++, usleep(pick(2000))) sprintf(path, "%.30s/%s", directory, listed[in_order ? i : pick(n)]), poll_size(path);
            continue;
        }
        sprintf(directory, "v%d/box%d/new", volume, pick(BOXES)), begin("names %s", directory);
        int n = list_names(directory), length = text[0] = 0;
        for (int i = 0; i < n; i++) length += sprintf(text + length, "%s ", listed[i]);
        end(0, text);
        for (int i = 0; n && i < 2; i++, usleep(pick(50000))) {
            const char *name = listed[pick(n)];
            sprintf(path, "%.30s/%s", directory, name), begin("names %s %s", directory, name);
            long absent = CALL(access, full(path), F_OK);
            must(errno == ENOENT && mounted() ? 0 : absent), end(0, absent ? "" : name);
        }
    }
}
static void stepper(void) {  // slowly reads a file block by block, while its owner overwrites what may have been read ahead
    Path directory, path;
    char text[1024];
    for (sprintf(directory, "v%d/cell", volume); now() < until; usleep(pick(100000))) {
        begin("browse %s", directory);
        int n = list_names(directory), fd;
        if (end(0, ""), !n) continue;
        const char *name = listed[pick(n)];
        for (int tries = 9; tries-- && atoi(strchr(name, '.') + 1) > 2;) name = listed[pick(n)];  // The first files are the busy ones.
        sprintf(path, "%.30s/%s", directory, name), fd = open_taped(path, !geteuid() && pick(2) ? O_RDWR : O_RDONLY);
        for (int step = 0; step < 2 * CELL_BLOCKS && now() < until; step++, usleep(pick(80000))) {
            begin("read %s#%d %ld 0", path, step % CELL_BLOCKS, atol(name));
            long size = must(CALL(pread, fd, seen, BLOCK * SECTOR, step % CELL_BLOCKS * BLOCK * SECTOR));
            FILE *out = fmemopen(text, sizeof text, "w");
            fputs("0 0 ", out), describe(out, seen, size, 0, 0), fclose(out), end(0, text);
        }
        close(fd);
    }
}
static void watcher(void) {  // tapes the names that inotify reports in the Maildirs
    Path boxes[BOXES];
    char events[4096] __attribute__((aligned(8)));
    int fd = inotify_init1(IN_NONBLOCK);
    for (int b = 0; b < BOXES; b++)
        sprintf(boxes[b], "v%d/box%d/new", volume, b), begin("watch %s", boxes[b]), done(CALL(inotify_add_watch, fd, full(boxes[b]), IN_CREATE | IN_MOVED_TO));
    while (now() < until) {
        poll(&(struct pollfd){fd, POLLIN, 0}, 1, 500);
        long size = read(fd, events, sizeof events);
        if (size <= 0) begin("heard nothing"), end(0, "");
        for (struct inotify_event *e = (void *)events; (char *)e < events + size; e = (void *)(e + 1) + e->len)
            if (e->len) begin("heard %s/%s", boxes[e->wd - 1], e->name), end(0, "");
    }
}

// `everywhere`: one on each volume. Otherwise two in three use the volume with this machine's number.
// $ROLES, such as "crowder=40,sender=0", changes the counts.
static struct { const char *name; void (*run)(void); int count, everywhere; } roles[] = {
    {"reader", reader, 2, 1},      {"sender", sender, 2, 1},         {"locker", locker, 1, 1},       {"claimer", claimer, 1, 1},
    {"appender", appender, 12, 0}, {"overwriter", overwriter, 6, 0}, {"deliverer", deliverer, 6, 0}, {"swapper", swapper, 2, 0},
    {"lazy", lazy, 3, 0},          {"cold", cold, 3, 0},             {"shaper", shaper, 6, 0},       {"mover", mover, 3, 0},
    {"ranger", ranger, 1, 1},      {"lister", lister, 3, 0},         {"bulky", bulky, 1, 0},         {"crowder", crowder, 0, 0},
    {"dotter", dotlocker, 3, 0},   {"burster", burster, 0, 0},       {"drifter", drifter, 0, 0},     {"straddler", straddler, 0, 1},
    {"spanner", spanner, 0, 0},    {"tenant", tenant, 0, 1},         {"intruder", intruder, 0, 0},   {"hoarder", hoarder, 0, 0},
    {"postman", postman, 3, 0},    {"browser", browser, 0, 1},       {"poller", poller, 0, 0},       {"watcher", watcher, 0, 0},
    {"trickler", trickler, 0, 1},  {"spooler", spooler, 0, 1},       {"scanner", scanner, 0, 0},     {"stepper", stepper, 0, 0},
    {"shedder", shedder, 0, 0},    {"seeker", seeker, 0, 0},
};
enum { ROLES = sizeof roles / sizeof *roles, PACED = 40 };

static void open_tape(const char *kind) {
    char path[512];
    snprintf(path, sizeof path, "%s/%u.%s", tapes, me, kind);
    if ((tape = open(path, O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0644)) < 0) perror(path), exit(2);
}
static uint32_t new_id(void) {
    static int64_t last;
    last = now() / 1000 > last ? now() / 1000 : last + 1;
    return last % (1 << 27) * 16 + node;
}

// Keeps every client running, kills one now and then, and tapes a pulse, whose gaps show pauses.
static void supervise(char **argv, const char *library) {
    struct { int role, volume, preload; pid_t pid; uint32_t id; int64_t due; } slots[1024];
    int n = 0;
    for (int r = 0; r < ROLES; r++) {
        const char *wish = strstr(getenv("ROLES") ?: "", roles[r].name);
        if (wish) roles[r].count = atoi(wish + strlen(roles[r].name) + 1);
    }
    for (int r = 0; r < ROLES; r++)
        for (int i = 0; i < roles[r].count * (roles[r].everywhere ? volumes : 1); i++, n++) {
            int v = roles[r].everywhere ? i / roles[r].count : i % 3 < 2 ? node - 1 : node + n / 3 % (volumes > 1 ? volumes - 1 : 1);
            slots[n] = (typeof(slots[0])){r, v % volumes + 1, (n + node) % 2, 0, 0, 0};
            if (roles[r].run == tenant && slots[n].volume != node && slots[n].volume != node % volumes + 1) slots[n].due = INT64_MAX;
            if (roles[r].run == crowder) slots[n].volume = 1, slots[n].preload = setting("CROWD_LIBRARY");
            if (roles[r].run == seeker) slots[n].preload = 1;
            if (roles[r].run == poller) slots[n].preload |= setting("CROWD_LIBRARY");
        }
    me = new_id(), open_tape("pulse"), say("%d\n", node);
    for (int alive = 1; now() < until || (alive && now() < until + 30000000); usleep(20000)) {
        say("%ld\n", now());
        alive = 0;
        for (int i = 0; i < n; i++) {
            if (slots[i].pid && waitpid(slots[i].pid, NULL, WNOHANG) > 0)
                say("%ld %u\n", now(), slots[i].id), slots[i].pid = 0, slots[i].due = now() + 100000 + pick(200000);
            // The child of a holder that is killed goes on without the lock, on any file system.
            int is_spared = roles[slots[i].role].run == straddler && setting("DELEGATES");
            if (slots[i].pid && !pick(20000) && !is_spared) kill(slots[i].pid, SIGKILL);
            if (!slots[i].pid && now() > slots[i].due && now() < until && (slots[i].id = new_id(), !(slots[i].pid = fork()))) {
                char job[64];
                sprintf(job, "%d %d %u", slots[i].role, slots[i].volume, slots[i].id), setenv("RECORDER_JOB", job, 1);
                if (slots[i].preload) setenv("LD_PRELOAD", library, 1);
                execv("/proc/self/exe", argv), _exit(2);
            }
            alive += !!slots[i].pid;
        }
    }
    for (int i = 0; i < n; i++) if (slots[i].pid) kill(slots[i].pid, SIGKILL);
}

// ---- Before and after the load

static void make(int directory, const char *format, ...) {
    Path path;
    va_list a;
    va_start(a, format), vsprintf(path, format, a), va_end(a);
    if (directory && mkdir(full(path), 0755) && errno != EEXIST) perror(path), exit(2);
    int fd = open(full(path), directory ? O_RDONLY : O_WRONLY | O_CREAT | O_EXCL, 0644);
    if (fd < 0 || fsync(fd) || close(fd)) perror(path), exit(2);
}
static int open_to_all(const char *path, const struct stat *st, int type, struct FTW *where) {
    return where->level ? chmod(path, type == FTW_D ? 0777 : 0666) : 0;
}
static void prepare(int v) {
    make(1, "v%d", v), make(1, "v%d/cell", v), make(1, "v%d/swap", v), make(1, "v%d/claim", v), make(1, "v%d/log", v);
    for (int b = 0; b < BOXES; b++)
        make(1, "v%d/box%d", v, b), make(1, "v%d/box%d/tmp", v, b), make(1, "v%d/box%d/new", v, b), make(1, "v%d/box%d/cur", v, b);
    for (int i = 0; i < LOGS; i++) make(0, "v%d/log/%d", v, i);
    make(0, "v%d/log/fcntl", v), make(0, "v%d/log/flock", v), make(0, "v%d/log/locks", v), make(0, "v%d/log/range0", v), make(0, "v%d/log/range1", v);
    make(0, "v%d/log/dot", v), make(1, "v%d/list", v);
    for (int i = 0; i < KEPT; i++) make(0, "v%d/list/kept%d", v, i);
    for (int i = 0; i < 2; i++) make(0, "v%d/log/far%d", v, i), make(0, "v%d/log/guard%d", v, i);
    for (int i = 0; i < 5 * DRIFTS; i++) make(0, "v%d/log/drift%d-%d", v, 1 + i / DRIFTS, i % DRIFTS);
    Path top, users, secret;
    sprintf(top, "v%d", v), sprintf(users, "v%d/users", v), sprintf(secret, "v%d/users/secret", v);
    if (setting("USERS") && nftw(strdup(full(top)), open_to_all, 16, FTW_PHYS)) perror(top), exit(2);
    make(1, "%s", users), make(0, "%s", secret);
    if (chmod(full(users), 01777) || chmod(full(secret), 0600)) perror(users), exit(2);
    make(1, "%s", users);  // for its fsync
}
static int scan_file(const char *path, const struct stat *st, int type, struct FTW *unused) {
    if (type == FTW_D || strstr(path, "/list/") || strstr(path, "/users/")) return 0;
    char mark[65] = "";
    if (strstr(path, "/cell/") && (getxattr(path, "user.mark", mark, 64) >= 0 || errno != ENODATA))
        printf("%s@ 0 %s\n", path + strlen(root) + 1, *mark ? mark : "UNREADABLE-mark*0");
    char *data = type == FTW_F ? malloc(st->st_size + SECTOR) : NULL;
    long size = 0, n = -1, fd = data ? open(path, O_RDONLY) : -1;
    while (fd >= 0 && (n = read(fd, data + size, st->st_size + SECTOR - size)) > 0) size += n;
    printf("%s ", path + strlen(root) + 1);
    if (n < 0 || size != st->st_size) printf("0 UNREADABLE-%s*0", n < 0 ? strerrorname_np(errno) : "size");
    else describe(stdout, (Sector *)data, size, 0, 0);
    return printf(" %lu:%lu\n", st->st_ino, st->st_nlink), close(fd), free(data), 0;
}

int main(int argc, char **argv) {
    root = argv[argc > 2 ? 2 : 0];
    if (argc == 4 && !strcmp(argv[1], "prepare")) {
        for (int v = 1; v <= atoi(argv[3]); v++) prepare(v);
    } else if (argc == 4 && !strcmp(argv[1], "scan")) {
        int64_t began = now();
        if (nftw(strdup(full(argv[3])), scan_file, 16, FTW_PHYS)) return perror("scan"), 2;
        printf("%s 0 END-%ld\n", argv[3], began);
    } else if (argc > 9 && argc < 25 && !strcmp(argv[1], "run")) {
        volumes = atoi(argv[3]), tapes = argv[4], until = atoll(argv[6]) * 1000000, interval = PACED * 1000000L / atoi(argv[7]);
        node = atoi(argv[8]), nodes = argc - 9;
        int role;
        const char *job = getenv("RECORDER_JOB");
        if (!job || sscanf(job, "%d %d %u", &role, &volume, &me) != 3) return srandom(now()), supervise(argv, argv[5]), 0;
        for (int i = 0; i < nodes; i++) {
            struct addrinfo *found;
            if (getaddrinfo(argv[9 + i], NULL, &(struct addrinfo){.ai_family = AF_INET}, &found)) return 2;
            peers[i] = *(struct sockaddr_in *)found->ai_addr;
        }
        srandom(me), udp = socket(AF_INET, SOCK_DGRAM, 0), open_tape("tape");
        say("%d %d %s %s\n", node, volume, roles[role].name, getenv("LD_PRELOAD") ? "library" : "mount");
        void (*run)(void) = roles[role].run;
        int is_user = run == tenant || run == intruder || run == hoarder || run == shedder, reads = run == reader || run == sender || run == lister || run == browser || run == poller || run == watcher;
        if (!is_user && run != spanner && setting("USERS")) become(ORDINARY + pick(setting("USERS")));
        if (!is_user && !reads && setting("KILLS") && (run == drifter || pick(100) < setting("KILLS")))
            mortal = !timer_create(CLOCK_MONOTONIC, &(struct sigevent){.sigev_notify = SIGEV_SIGNAL, .sigev_signo = SIGKILL}, &killer);
        by_syncfs = setting("SYNCFS") && pick(100) < setting("SYNCFS");
        run();
    } else {
        return fputs("recorder prepare ROOT VOLUMES\nrecorder scan ROOT vN\n"
                     "recorder run ROOT VOLUMES TAPES LIBRARY UNTIL FSYNCS_A_SECOND NODE HOST...\n", stderr), 2;
    }
}
