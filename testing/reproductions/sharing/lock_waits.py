#!/usr/bin/env python3
"""Waits for `fcntl` locks that never end, or end with a false error. There is no fault.

crowd: A and B deadlock in one volume, while 70 readers share the lock that A waits for. The readers then leave.
  Right: "One wait in a deadlock of `fcntl` locks gets `EDEADLK`". Control: there are 10 readers.
limit: a waiter's range becomes free while the file has 1,024 locks.
  Right: it gets the lock or `ENOLCK`. Control: the file has 1,000 locks.
shared: two threads use one open file description. One holds byte 0, and the other waits for byte 1. Its holder asks for byte 0.
  Right, as on Linux: it waits until the first thread unlocks. Control: the same steps on a local file.
"""

import time

from rig import CONTROL, VARIANT, WORK, Dev, Process, failed, main, need

OPEN = "(file := os.open('{}', os.O_RDWR | os.O_CREAT))"


def ofd(file, mode, byte):
    return f"len(fcntl.fcntl({file}, fcntl.F_OFD_SETLKW, __import__('struct').pack('hhqqi', fcntl.{mode}, 0, {byte}, 1, 0)))"


def crowd(a, b, path):
    readers = Process()
    readers.must(f"[{ofd(OPEN.format(path), 'F_RDLCK', 0)} for _ in range({10 if CONTROL else 70})]")
    a.must("fcntl.lockf(file, fcntl.LOCK_EX, 1, 1)"), b.must("fcntl.lockf(file, fcntl.LOCK_SH, 1, 0)")
    need(b.ask("fcntl.lockf(file, fcntl.LOCK_EX, 1, 1)", 0.5) == "waiting", "B does not wait")
    a.begin("fcntl.lockf(file, fcntl.LOCK_EX, 1, 0)")
    time.sleep(0.5)
    readers.child.kill()
    answers = a.answer(15), b.answer(1)
    return any(str(it).startswith("EDEADL") for it in answers), f"after the readers have left, A and B have {answers}"


def limit(a, b, path):
    a.must(f"len([fcntl.lockf(file, fcntl.LOCK_EX, 2, 4 * it) for it in range({1000 if CONTROL else 1024})])")
    need(b.ask("fcntl.lockf(file, fcntl.LOCK_EX, 1, 0)", 0.5) == "waiting", "B does not wait")
    a.must("fcntl.lockf(file, fcntl.LOCK_UN, 1, 0)")
    answer = b.answer(15)
    return answer in (None, "ENOLCK"), f"after its range became free, the waiter has: {answer or 'the lock'}"


def shared(a, b, path):
    if CONTROL:
        a.must(OPEN.format(f"{WORK}/local")), b.must(OPEN.format(f"{WORK}/local"))
    a.must(ofd("file", "F_WRLCK", 0)), b.must(ofd("file", "F_WRLCK", 1))
    a.must(f"__import__('threading').Thread(target=lambda: {ofd('file', 'F_WRLCK', 1)}).start()")
    time.sleep(0.5)
    b.begin(ofd("file", "F_WRLCK", 0))
    time.sleep(2)
    a.must(ofd("file", "F_UNLCK", 0))
    answer = b.answer()
    return not failed(
        answer
    ), f"the wait for a lock that was freed after 2 s gave: {answer if failed(answer) else 'the lock'}"


def case():
    cluster = Dev()
    cluster.volume("v")
    a, b = Process(), Process()
    a.must(OPEN.format(f"{cluster.mount(2)}/v/file")), b.must(OPEN.format(f"{cluster.mount(3)}/v/file"))
    return globals()[VARIANT or "crowd"](a, b, f"{cluster.mount(1)}/v/file")


main(case)
