#!/usr/bin/env python3
"""A process holds a `flock` in one volume, and a stranger on its node writes to another. The node is lost, and the other volume is down.

The lock should pass on, since its holder never used that volume. In the control the stranger writes nothing.
"""

from rig import CONTROL, Dev, Process, failed, main, save


def case() -> tuple[bool, str]:
    cluster = Dev("--nodes 5")
    cluster.volume("locks")
    cluster.volume("mail", primary=5, replicas="4,3")
    save(f"{cluster.mount(1)}/locks/lock", b"")
    stranger, holder, waiter = Process(), Process(), Process()
    mail = stranger.must(f"os.open('{cluster.mount(4)}/mail/box', os.O_WRONLY | os.O_CREAT)")
    holder.must(f"fcntl.flock(os.open('{cluster.mount(4)}/locks/lock', os.O_RDWR), fcntl.LOCK_EX)")
    stranger.must(f"sum(os.write({mail}, b'mail') for _ in range({0 if CONTROL else 200}))")
    cluster.fault("kill 5")
    cluster.fault("kill 4")
    answer = waiter.ask(f"fcntl.flock(os.open('{cluster.mount(1)}/locks/lock', os.O_RDWR), fcntl.LOCK_EX)")
    return not failed(answer), f"the wait for the lock gave {answer or 'success'}"


main(case)
