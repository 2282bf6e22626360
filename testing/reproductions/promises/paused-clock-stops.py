#!/usr/bin/python3 -B
"""paused-clock-stops.py BINARIES NEW_SCRATCH_DIRECTORY [control | copy | reopen | defer | detect]

A hypervisor pauses a machine, and its clock skips the pause. Meanwhile another node replaces a file's contents and a folder,
and takes the machine's lock. The machine resumes before it can hear of that from a peer or the map.
No call may then give an old answer, on the mount or through the library. The machine is first a node that holds no
copy, and then the primary.

A preloaded library stands in for the hypervisor. It redirects its own process's `clock_gettime`, and subtracts the pause
from CLOCK_BOOTTIME. With `control`, the nodes are falsely told that the clock runs through a pause, and the case must fail.
With `copy`, the only call is a `copy_file_range` from where the file used to end, and the machine can reach its peers again.
With `reopen`, a shell opens a replaced mailbox for appending, and its child delivers to `/dev/fd/3`.
With `defer`, processes under `--defer` each get an old answer, which they must not live to tell.
With `detect`, the machine has `detect_pauses`, and a file stands in for KVM's records. It is skipped except in a KVM guest.
With `detect control` those records never change, and the case must fail."""
import errno
import fcntl
import os
import re
import signal
import struct
import subprocess
import sys
import threading
import time

from rig import EMBERFS, WORK, Cluster, emberfs, eventually
from small import Small, check

DETECTS = "detect" in sys.argv[3:]
HYPERVISOR = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static const volatile long *skipped;

static int read_clock(clockid_t clock, struct timespec *time) {
    long before;
    do {
        before = *skipped;
        if (syscall(SYS_clock_gettime, clock, time)) return -22;
    } while (before != *skipped);
    long nanos = time->tv_sec * 1000000000 + time->tv_nsec - (clock == CLOCK_BOOTTIME ? before : 0);
    time->tv_sec = nanos / 1000000000, time->tv_nsec = nanos % 1000000000;
    return 0;
}

/* emberfs calls the vDSO without libc. A write through /proc/self/mem changes only this process's copy. */
__attribute__((constructor)) static void redirect(void) {
    int file = open(getenv("SKIPPED"), O_RDONLY), memory = open("/proc/self/mem", O_WRONLY);
    skipped = mmap(0, 8, PROT_READ, MAP_SHARED, file, 0);
    void *entry = dlsym(dlopen("linux-vdso.so.1", RTLD_LAZY | RTLD_NOLOAD), "__vdso_clock_gettime"), *target = read_clock;
    unsigned char jump[12] = {0x48, 0xb8, [10] = 0xff, 0xe0}; /* movabs $target, %rax; jmp *%rax */
    memcpy(jump + 2, &target, 8);
    if (skipped == MAP_FAILED || !entry || pwrite(memory, jump, 12, (off_t)entry) != 12) abort();
    close(file), close(memory);
    if (!getenv("RECORDS")) return;
    char line[512];
    unsigned long start, end;
    FILE *maps = fopen("/proc/self/maps", "r");
    while (fgets(line, sizeof line, maps) && !strstr(line, "[vvar_vclock]")) {}
    sscanf(line, "%lx-%lx", &start, &end), fclose(maps), file = open(getenv("RECORDS"), O_RDONLY);
    if (mmap((void *)start, end - start, PROT_READ, MAP_SHARED | MAP_FIXED, file, 0) == MAP_FAILED) abort();
    close(file);
}
"""


def reader(top):
    """Runs on the paused machine. For each line of input, makes every kind of call at once, and prints those with old answers."""
    def attempt(name, is_old):
        try:
            old.append(name) if is_old() else None
        except OSError as error:
            assert error.errno in (errno.EIO, errno.EAGAIN, errno.ESTALE), f"{name}: {error}"

    def take_lock():
        return not fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB) and not fcntl.flock(lock, fcntl.LOCK_UN)

    def make_again():
        return not os.mkdir(top + "/made") and not os.rmdir(top + "/made")

    mail, lock = os.open(top + "/mail", os.O_RDONLY), os.open(top + "/lock", os.O_RDWR)
    query = struct.pack("hhqqi", fcntl.F_WRLCK, 0, 0, 0, 0)
    calls = {
        "pread": lambda: os.pread(mail, 9, 0) == b"old", "fstat": lambda: os.fstat(mail).st_size == 3,
        "stat": lambda: os.stat(top + "/folder/mail").st_size == 3, "listdir": lambda: "new" not in os.listdir(top),
        "F_GETLK": lambda: struct.unpack("hhqqi", fcntl.fcntl(lock, fcntl.F_GETLK, query))[0] == fcntl.F_UNLCK,
    }
    for line in sys.stdin:
        old, changes = [], {"flock": take_lock, "mkdir": make_again} if line == "after\n" else {}
        threads = [threading.Thread(target=attempt, args=call) for call in (calls | changes).items()]
        for thread in threads:
            thread.start(), thread.join(0.05)
        [thread.join() for thread in threads]
        print(" ".join(old), flush=True)


def save(path, data):
    with open(path, "w") as file:
        file.write(data), file.flush(), os.fsync(file.fileno())


def ask(process, when):
    process.stdin.write(when + "\n"), process.stdin.flush()
    return process.stdout


def make_guest(cluster, node):
    """Returns the environment of the machine's processes, and the file that says how much time their clock has skipped."""
    skipped = f"{WORK}/skipped{node}"
    open(skipped, "wb").write(bytes(8))
    guest = os.environ | {"LD_PRELOAD": WORK + "/hypervisor.so", "SKIPPED": skipped}
    config = f"{cluster.dir}/node/{node}/config.toml"
    text = open(config).read()
    if DETECTS:
        guest["RECORDS"] = f"{WORK}/{node}[vvar_vclock]"
        open(guest["RECORDS"], "wb").write(struct.pack("I", 2).ljust(8192, b"\0"))
        text = "detect_pauses = true\n" + re.sub("(?m)^detect_pauses.*", "", text)
    if DETECTS or "control" not in sys.argv[3:]:
        open(config, "w").write(text.replace("through_pauses = true", "through_pauses = false"))
    cluster.allow_reloads(node, guest)
    return guest, skipped


def pause(cluster, node):
    guest, skipped = make_guest(cluster, node)
    here, there = f"{cluster.mount(node)}/{node}", f"{cluster.mount(2)}/{node}"
    assert node != 1 or eventually(lambda: not emberfs("volume", "move", cluster.mount(2), "--to", 1).returncode, 30)
    top = f"{cluster.mount(1)}/{node}"  # A write from elsewhere would take a lease, whose recall keeps the reader from getting one.
    os.makedirs(top + "/folder"), save(top + "/mail", "old"), save(top + "/folder/mail", "old"), save(top + "/lock", "")
    command = [sys.executable, "-B", os.path.abspath(__file__), "reader", here]
    readers = {way: subprocess.Popen(prefix + command, env=guest, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
               for way, prefix in [("the mount", []), ("the library", [EMBERFS, "exec"])]}
    for process in [*readers.values()] * 3:
        assert len(ask(process, "before").readline().split()) == 5

    pids = [*cluster.pids(node).values(), *(process.pid for process in readers.values())]
    cluster.fault(f"cut {node}")
    [os.kill(pid, signal.SIGSTOP) for pid in pids]
    time.sleep(0.05)
    began = time.monotonic_ns()
    time.sleep(4.5)
    save(there + "/mail", "newer"), os.rename(there + "/folder", there + "/new"), os.mkdir(there + "/folder")
    save(there + "/folder/mail", "newer"), os.mkdir(there + "/made"), os.fsync(os.open(there, os.O_RDONLY))
    lock = os.open(there + "/lock", os.O_RDWR)
    fcntl.flock(lock, fcntl.LOCK_EX), fcntl.lockf(lock, fcntl.LOCK_EX)
    open(skipped, "r+b", buffering=0).write(struct.pack("q", time.monotonic_ns() - began))
    os.rename(cluster.dir + "/map", cluster.dir + "/map.away")
    if DETECTS and "control" not in sys.argv[3:]:
        open(guest["RECORDS"], "r+b", buffering=0).write(struct.pack("I", 4))
    answers = {way: ask(process, "after") for way, process in readers.items()}
    [os.kill(pid, signal.SIGCONT) for pid in pids]
    answers = {way: answer.readline() for way, answer in answers.items()}
    assert all(answers.values()), "a reader has failed"

    os.rename(cluster.dir + "/map.away", cluster.dir + "/map"), cluster.fault(f"heal {node}")
    assert eventually(lambda: os.path.exists(here + "/new"), 30), "the node did not rejoin"
    assert open(here + "/mail").read() == "newer"
    return [f"node {node}, through {way}: {old.strip()}" for way, old in answers.items() if old.strip()]


def copy_after_pause(cluster, node):
    _, skipped = make_guest(cluster, node)
    save(cluster.mount(1) + "/mail", "old")
    mail, copy = os.open(cluster.mount(node) + "/mail", os.O_RDONLY), os.open(cluster.mount(node) + "/copy", os.O_RDWR | os.O_CREAT)
    time.sleep(6)  # For five seconds after a start, every size is in doubt.
    assert os.pread(mail, 9, 0) == b"old"
    pids = cluster.pids(node).values()
    [os.kill(pid, signal.SIGSTOP) for pid in pids]
    time.sleep(0.05)
    began = time.monotonic_ns()
    time.sleep(4.5)
    save(cluster.mount(1) + "/mail", "newer")
    open(skipped, "r+b", buffering=0).write(struct.pack("q", time.monotonic_ns() - began))
    threading.Timer(0.5, lambda: [os.kill(pid, signal.SIGCONT) for pid in pids]).start()
    try:
        return os.copy_file_range(mail, copy, 9, 3, 0) == 0 and "copy_file_range gave the old end of the file"
    except OSError as error:
        assert error.errno in (errno.EIO, errno.EPERM), error


def reopen_after_pause(cluster: Cluster) -> str | None:
    guest, skipped = make_guest(cluster, 1)
    assert eventually(lambda: not emberfs("volume", "move", cluster.mount(2), "--to", 1).returncode, 30)
    here, there = cluster.mount(1) + "/inbox", cluster.mount(2) + "/inbox"
    save(here, "")
    script = ": >>$0; sleep 1; echo; read; exec 3>>$0; echo; read; dd of=/dev/fd/3 conv=fsync <<<mail"
    shell = subprocess.Popen([EMBERFS, "exec", "bash", "-c", script, here], env=guest, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    assert shell.stdout and shell.stdout.readline()
    pids = cluster.pids(1).values()
    cluster.fault("cut 1")
    for pid in pids:
        os.kill(pid, signal.SIGSTOP)
    time.sleep(0.05)
    began = time.monotonic_ns()
    time.sleep(4.5)
    assert eventually(lambda: os.path.exists(there), 30), "no node took over"
    os.rename(there, there + ".old")
    save(there, "")
    open(skipped, "r+b", buffering=0).write(struct.pack("q", time.monotonic_ns() - began))
    os.rename(cluster.dir + "/map", cluster.dir + "/map.away")
    for pid in pids:
        os.kill(pid, signal.SIGCONT)
    ask(shell, "open").readline()
    os.rename(cluster.dir + "/map.away", cluster.dir + "/map")
    cluster.fault("heal 1")
    assert eventually(lambda: os.path.exists(here + ".old"), 30), "the node did not rejoin"
    shell.communicate("deliver\n", 60)
    return "mail was synced into the replaced file" if os.path.getsize(there + ".old") else None


def defer_over_pause(cluster: Cluster) -> str | None:
    guest, skipped = make_guest(cluster, 1)
    assert eventually(lambda: not emberfs("volume", "move", cluster.mount(2), "--to", 1).returncode, 30)
    here, there = cluster.mount(1) + "/mail", cluster.mount(2) + "/mail"
    save(here, "old")
    calls = ["os.pread(fd, 9, 0) == b'old'", "os.fstat(fd).st_size == 3", "os.stat(path).st_size == 3", "not os.access(path + '2', 0)"]
    script = "import os, sys; fd = os.open(path := sys.argv[1], os.O_RDWR)\nwhile os.read(0, 9): os.write(1, b'%d' % eval(sys.argv[2]))"
    command = [EMBERFS, "exec", "--defer", sys.executable, "-Sc", script, here]
    readers = [subprocess.Popen([*command, it], env=guest, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) for it in calls]
    assert all(ask(it, "before").read(1) == "1" for it in readers)
    pids = [*cluster.pids(1).values(), *(it.pid for it in readers)]
    cluster.fault("cut 1")
    for pid in pids:
        os.kill(pid, signal.SIGSTOP)
    time.sleep(0.05)
    began = time.monotonic_ns()
    time.sleep(4.5)
    assert eventually(lambda: os.path.exists(there), 30), "no node took over"
    save(there, "newer"), save(there + "2", "")
    open(skipped, "r+b", buffering=0).write(struct.pack("q", time.monotonic_ns() - began))
    os.rename(cluster.dir + "/map", cluster.dir + "/map.away")
    answers = [ask(it, "after") for it in readers]
    for pid in pids:
        os.kill(pid, signal.SIGCONT)
    stale = [call for call, answer in zip(calls, answers) if answer.read(1) == "1"]
    assert stale or all(it.wait() == -signal.SIGKILL for it in readers), f"not all were killed: {[it.wait() for it in readers]}"
    return f"these old answers were told: {stale}" if stale else None


def case():
    sources = "/sys/devices/system/clocksource/clocksource0/available_clocksource"
    if DETECTS and ("kvm-clock" not in open(sources).read() or "[vvar_vclock]" not in open("/proc/self/maps").read()):
        return None
    subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", WORK + "/hypervisor.so"], input=HYPERVISOR, text=True, check=True)
    cluster = Small("--nodes 4")
    if "copy" in sys.argv[3:]:
        return copy_after_pause(cluster, 4)
    if "reopen" in sys.argv[3:]:
        return reopen_after_pause(cluster)
    if "defer" in sys.argv[3:]:
        return defer_over_pause(cluster)
    stale = pause(cluster, 4) + pause(cluster, 1)
    return stale and "old answers after the pause, on " + "; ".join(stale)


reader(sys.argv[2]) if sys.argv[1:2] == ["reader"] else check(case)
