#!/usr/bin/env python3
"""Under the library, a process on node 2 has an exclusive flock, and has read a counter. Another on node 3 waits for that lock, to add one.
The holder calls flock again, which changes nothing on Linux, and gets SIGSTOP in that call and SIGCONT a second later. Then it adds one.
So that the signal meets the call, the primary's daemon is paused for 0.3 s. Right: the counter ends at 2. Control: the holder is not stopped.
Variant `downgrade`: the second call is LOCK_SH, and the file must not change under it. `nofault`: the holder repeats its call, and nothing is paused.
`bare`: there is no library."""

import os
import signal
import time

import rig

ADD = "os.pwrite(fd, b'%d' % (seen + 1), 0), os.fsync(fd)"


def case():
    (cluster := rig.Dev()).volume("v")
    rig.save(f"{cluster.mount(1)}/v/f", b"0")
    holder, waiter = rig.Process(None if rig.VARIANT == "bare" else rig.LIBRARY), rig.Process()
    for it, n in (holder, 2), (waiter, 3):
        it.must(f"(fd := os.open('{cluster.mount(n)}/v/f', os.O_RDWR))")
    holder.must("fcntl.flock(fd, fcntl.LOCK_EX), (seen := int(os.pread(fd, 9, 0)))")
    waiter.begin(f"fcntl.flock(fd, fcntl.LOCK_EX), (seen := int(os.pread(fd, 9, 0))), {ADD}, os.close(fd)"), time.sleep(0.5)
    again, pid = f"fcntl.flock(fd, fcntl.{'LOCK_SH' if rig.VARIANT == 'downgrade' else 'LOCK_EX'})", holder.child.pid
    primary = cluster.pids(1)["daemon"]
    if rig.VARIANT == "nofault":
        holder.begin(f"any({again} for _ in iter(lambda: os.path.exists('enough'), True))")
        for _ in range(0 if rig.CONTROL else 1500):
            os.kill(pid, signal.SIGSTOP), time.sleep(0.01), os.kill(pid, signal.SIGCONT), time.sleep(0.005)
            if rig.contents(f"{cluster.mount(1)}/v/f") != b"0":
                break
        open("enough", "w").close()
    else:
        os.kill(primary, signal.SIGSTOP), holder.begin(again), time.sleep(0.2)
        rig.CONTROL or os.kill(pid, signal.SIGSTOP)
        time.sleep(0.1), os.kill(primary, signal.SIGCONT), time.sleep(1), os.kill(pid, signal.SIGCONT)
    rig.need(not rig.failed(answer := holder.answer()), f"the second flock gave {answer}")
    if rig.VARIANT == "downgrade":
        return (now := holder.must("os.pread(fd, 9, 0)")) == b"0", f"the holder read b'0', downgraded its lock, and read {now}"
    holder.must(f"{ADD}, os.close(fd)")
    rig.need(not rig.failed(waiter.answer()), "the waiter has failed")
    return (total := rig.contents(f"{cluster.mount(1)}/v/f")) == b"2", f"after two confirmed increments the counter is {total}"


rig.main(case)
