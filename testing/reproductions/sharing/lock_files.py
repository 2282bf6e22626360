#!/usr/bin/env python3
"""Lock files do not behave as locks of their makers.

released-twice: A holds a lock file, and its node is cut off for 4 s. B takes the lock. A gets `EIO` for a write, and
  releases its lock as any program would, with `unlink`. That removes B's lock. C takes it, and B is not fenced.
  Right: C is refused, or B gets an error. So both updates of a counter count. Control: A does not call `unlink`.
listed: the maker has exited, but listings still have the name, and `rmdir` gives `ENOTEMPTY`.
  Right: "When that process exits or loses its locks, the file disappears." Control: somebody first looks the name up.
renamed: the maker puts its lock in place with `RENAME_NOREPLACE`, and exits. The lock stays for good.
  Right: as for `listed`. Control: the maker uses `link`.
"""

import os
import time

from rig import CONTROL, VARIANT, Dev, Process, contents, eventually, failed, main, need, save, serves, until

NAME = "dovecot-uidlist.lock"


def released_twice(cluster, box):
    a, b, c = Process(), Process(), Process()

    def take(node):
        return f"os.close(os.open('{box(node)}/{NAME}', os.O_CREAT | os.O_EXCL | os.O_WRONLY))"

    def read(node):
        return f"(file := os.open('{box(node)}/counter', os.O_RDWR), count := int(os.pread(file, 9, 0)))"

    add = "os.pwrite(file, b'%d' % (count + 1), 0), os.fsync(file)"
    save(f"{box(1)}/counter", b"0")
    a.must(take(4)), a.must(read(4))
    cluster.fault("cut 4")
    time.sleep(4)
    until("the lock to pass on", lambda: not failed(b.ask(take(2))))
    b.must(read(2))
    cluster.fault("heal 4")
    until("node 4", lambda: serves(box(4)))
    need(a.ask(add) == "EIO", "the first holder is not fenced")
    if not CONTROL:
        print("A's unlink gave", a.ask(f"os.unlink('{box(4)}/{NAME}')"))
    confirmed = sum(not failed(it) for it in (c.ask(f"{take(3)}, {read(3)}, {add}"), b.ask(add)))
    count = int(contents(f"{box(1)}/counter"))
    return count == confirmed, f"{confirmed} updates were synced under the lock, and the counter is {count}"


def listed(cluster, box):
    maker = Process()
    maker.must(f"os.close(os.open('{box(2)}/{NAME}', os.O_CREAT | os.O_EXCL | os.O_WRONLY))")
    maker.child.kill(), maker.child.wait()
    time.sleep(6)
    if CONTROL:
        os.path.exists(f"{box(3)}/{NAME}")
    names, removed = os.listdir(box(1)), Process().ask(f"os.rmdir('{box(1)}')")
    return (
        not names and not removed,
        f"6 s after the maker's exit the listing is {names}, and rmdir gives {removed or 0}",
    )


def renamed(cluster, box):
    maker, names = Process(), f"b'{box(2)}/new', b'{box(2)}/{NAME}'"
    maker.must(f"(names := ({names}), os.close(os.open(names[0], os.O_CREAT | os.O_EXCL | os.O_WRONLY)))")
    need(
        not maker.must(
            "os.link(*names)"
            if CONTROL
            else "__import__('ctypes').CDLL(None).renameat2(-100, names[0], -100, names[1], 1)"
        ),
        "no rename",
    )
    maker.child.kill(), maker.child.wait()
    is_gone = eventually(lambda: not os.path.exists(f"{box(1)}/{NAME}"), 8)
    return is_gone, f"after its maker's exit the lock file {'is gone' if is_gone else 'stays for over 8 s'}"


def case():
    cluster = Dev("--nodes 4")
    cluster.volume("v")

    def box(node):
        return f"{cluster.mount(node)}/v/box"

    os.mkdir(box(1))
    return globals()[(VARIANT or "released-twice").replace("-", "_")](cluster, box)


main(case)
