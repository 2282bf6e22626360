#!/usr/bin/env python3
"""A program's main thread has called pthread_exit, and a second thread does the work. Control: the main thread waits for that one.
No fault: it watches a directory on node 2's bare mount, and node 3 makes a file there. Right: an event or a rescan within 40 s."""

import subprocess
import sys
import time

import rig

PROGRAM = """if True:
    import ctypes, errno, os, select, sys, threading
    libc = ctypes.CDLL(None)
    def work():
        for line in sys.stdin:
            try: answer = eval(line, globals())
            except OSError as error: answer = errno.errorcode[error.errno]
            print(repr(answer), flush=True)
    threading.Thread(target=work).start()
    sys.argv[1] == 'stay' or libc.pthread_exit(0)"""


def start():
    it = object.__new__(rig.Process)
    words = [sys.executable, "-c", PROGRAM, "stay" if rig.CONTROL else "exit"]
    it.child = subprocess.Popen(words, bufsize=0, stdin=-1, stdout=-1)
    it.must("0"), time.sleep(0.5)
    return it


def case():
    (cluster := rig.Dev()).volume("v")
    near, far = f"{cluster.mount(2)}/v", f"{cluster.mount(3)}/v"
    rig.need((it := start()).must(f"libc.inotify_add_watch(fd := libc.inotify_init1(0), b'{near}', 0xfc6)") > 0, "no watch")
    time.sleep(2), it.must("select.select([fd], [], [], 0)[0] and os.read(fd, 65536)"), rig.save(f"{far}/new", b"x")
    return (told := it.ask("bool(select.select([fd], [], [], 40)[0])", 50)), f"the watcher was {'' if told else 'not '}told"


rig.main(case)
