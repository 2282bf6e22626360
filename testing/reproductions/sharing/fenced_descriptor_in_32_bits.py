#!/usr/bin/env python3
"""A process holds a lock, and its daemon is killed. It then calls `fchmod` on the fenced descriptor as a 32-bit x86 program would.

Right: the call gives `EIO`. The control makes the 64-bit call.
"""

import signal

from rig import CONTROL, WORK, Dev, Process, main, must, need, save, serves, until

SOURCE = b"""
int fchmod32(int fd, int mode) {
    int result;
    asm volatile("int $0x80" : "=a"(result) : "a"(94), "b"(fd), "c"(mode) : "memory", "r8", "r9", "r10", "r11");
    return result;
}
"""


def case():
    save(f"{WORK}/call.c", SOURCE), must("cc -shared -fPIC -o call.so call.c")
    fchmod = "os.fchmod" if CONTROL else f"__import__('ctypes').CDLL('{WORK}/call.so').fchmod32"
    cluster = Dev()
    cluster.allow_reloads(3)
    cluster.volume("v")
    holder, top = Process(), f"{cluster.mount(3)}/v"
    holder.must(f"fcntl.lockf(file := os.open('{top}/file', os.O_RDWR | os.O_CREAT), fcntl.LOCK_EX)")
    need(not holder.ask(f"{fchmod}(file, 0o640)"), "this kernel takes no 32-bit calls")
    cluster.reload(3, signal.SIGKILL)
    until("node 3", lambda: serves(top))
    need(holder.ask("os.write(file, b'x')") == "EIO", "the holder is not fenced")
    answer = holder.ask(f"{fchmod}(file, 0o600)")
    return answer in ("EIO", -5), f"fchmod gave {answer}"


main(case, "cc")
