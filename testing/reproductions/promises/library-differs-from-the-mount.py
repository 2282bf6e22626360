#!/usr/bin/python3 -B
"""library-differs-from-the-mount.py BINARIES NEW_SCRATCH_DIRECTORY CASE...

No fault. Calls through libc must do under the library what they do on the mount. The cases are link, socket, stack, stopped, stopped-holder, below-link, o-path, empty-path, access, changes, wrong-file and not-a-socket."""
import os
import subprocess
import sys

from rig import EMBERFS
from small import Small, check

START = """
import ctypes, errno, fcntl, os, signal, socket, sys, threading, time
here, there = sys.argv[1:]
fd = os.open(here + "/file", os.O_CREAT | os.O_RDWR)
os.write(fd, b"hello")
"""
CASES = {
    "link": """
def link():
    fd = os.open(here + "/file", os.O_RDONLY)
    os.symlink(f"/dev/fd/{fd}", f"{here}/{fd}")
    return f"{here}/{fd}"
assert os.stat(link()).st_size == 5
assert open(link()).read() == "hello"
assert ctypes.CDLL(None).fopen(link().encode(), b"r")""",
    "socket": """
path = lambda: f"/proc/self/fd/{os.open(here, os.O_DIRECTORY)}/socket"
server, client = (socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) for _ in range(2))
server.bind(path()), client.sendto(b"x", path()), client.sendmsg([b"x"], [], 0, path()), client.connect(path())""",
    "stack": """
threading.stack_size(32768)
copy = os.memfd_create("copy")
thread = threading.Thread(target=os.sendfile, args=(copy, os.open(here + "/file", os.O_RDONLY), 0, 5))
thread.start(), thread.join()
assert os.pread(copy, 9, 0) == b"hello" """,
    "stopped": """
fcntl.lockf(fd, fcntl.LOCK_EX)
ready, tell = os.pipe()
if not (waiter := os.fork()):
    own = os.open(here + "/file", os.O_RDWR)
    os.write(tell, b"x"), fcntl.lockf(own, fcntl.LOCK_EX), os._exit(0)
os.read(ready, 1), time.sleep(2), os.kill(waiter, signal.SIGSTOP), os.waitpid(waiter, os.WUNTRACED), os.close(fd), time.sleep(1)
try: fcntl.lockf(os.open(there + "/file", os.O_RDWR), fcntl.LOCK_EX | fcntl.LOCK_NB)
finally: os.kill(waiter, signal.SIGKILL)""",
    "stopped-holder": """
fcntl.lockf(fd, fcntl.LOCK_EX, 1)
ready, tell = os.pipe()
if not (waiter := os.fork()):
    own = os.open(here + "/file", os.O_RDWR)
    fcntl.lockf(own, fcntl.LOCK_EX, 1, 1), os.write(tell, b"x"), fcntl.lockf(own, fcntl.LOCK_EX, 1), os._exit(0)
os.read(ready, 1), time.sleep(2), os.kill(waiter, signal.SIGSTOP), os.waitpid(waiter, os.WUNTRACED), os.close(fd), time.sleep(1)
try: fcntl.lockf(os.open(there + "/file", os.O_RDWR), fcntl.LOCK_EX | fcntl.LOCK_NB, 1)
finally: os.kill(waiter, signal.SIGKILL)""",
    "below-link": """
os.symlink(f"/dev/fd/{os.open(here, os.O_DIRECTORY)}", here + "/link")
assert os.stat(here + "/link/file").st_size == 5""",
    "o-path": """
os.symlink(f"/dev/fd/{fd}", here + "/link")
assert os.fstat(os.open(here + "/link", os.O_PATH)).st_size == 5""",
    "empty-path": """
os.symlink(f"/dev/fd/{fd}", here + "/link")
AT_FDCWD, AT_EMPTY_PATH, STATX_BASIC_STATS, SIZE_OFFSET = -100, 0x1000, 0x7ff, 40
out = ctypes.create_string_buffer(256)
assert not ctypes.CDLL(None).statx(AT_FDCWD, (here + "/link").encode(), AT_EMPTY_PATH, STATX_BASIC_STATS, out) and out.raw[SIZE_OFFSET] == 5""",
    "access": """
os.chmod(here + "/file", 0o644), os.symlink(f"/dev/fd/{os.open(here + '/file', os.O_RDONLY)}", here + "/link")
assert not os.access(here + "/link", os.X_OK)""",
    "changes": """
def link():
    fd = os.open(here + "/file", os.O_RDONLY)
    os.symlink(f"/dev/fd/{fd}", f"{here}/{fd}")
    return f"{here}/{fd}"
os.chmod(link(), 0o640), os.chown(link(), 7, 8), os.truncate(link(), 2), os.utime(link(), (1, 9)), os.setxattr(link(), "user.a", b"b")
found = os.stat(there + "/file")
assert (found.st_mode & 0o777, found.st_uid, found.st_size, found.st_mtime) == (0o640, 7, 2, 9)
assert os.listxattr(link()) == ["user.a"] and os.getxattr(link(), "user.a") == b"b" and os.statvfs(link()).f_blocks
watcher = ctypes.CDLL(None).inotify_init()
watches = {ctypes.CDLL(None).inotify_add_watch(watcher, it.encode(), 2) for it in (link(), here + "/file")}
assert len(watches) == 1 and min(watches) > 0""",
    "wrong-file": """
os.symlink(f"/dev/fd/{fd}", here + "/link")
libc = ctypes.CDLL(None)
libc.realpath.restype = ctypes.c_char_p
assert libc.realpath((here + "/link").encode(), None) in (None, (here + "/file").encode())""",
    "not-a-socket": """
assert ctypes.CDLL(None, use_errno=True).sendto(fd, b"x", 1, 0, None, 0) < 0 and ctypes.get_errno() == errno.ENOTSOCK""",
}


def case():
    cluster = Small()

    def fails(name, *prefix):
        here, there = (f"{cluster.mount(node)}/{name}{len(prefix)}" for node in (1, 2))
        os.mkdir(here)
        return subprocess.run([*prefix, sys.executable, "-c", START + CASES[name], here, there]).returncode

    assert not any(map(fails, sys.argv[3:])), "a case fails without the library"
    return ", ".join(name for name in sys.argv[3:] if fails(name, EMBERFS, "exec", "--"))


check(case)
