#!/usr/bin/env python3
"""A process that was handed a locked file over a Unix socket shares the lock, and must be stopped if that is lost.

On node 2 a dispatcher takes a flock in volume a, and passes the descriptor to a worker that was running already. Both are ordinary users.
The worker reads a counter in volume b. Node 2 loses the lock. Node 4 takes it, adds one and syncs. The worker then adds one and syncs.
VARIANT `cut`: node 2 is cut off from a's primary after the handing over. The worker had made one other change between the flock and the handing over.
VARIANT `crash`: node 2's daemon crashes while the descriptor is still in the socket. The worker makes its other change, and only then takes it.
VARIANT `crash-read`: the same, but already the worker's read must fail.
With `-library`, node 2's processes have the library. Right: the worker gets an error. In the control it makes no other change.
"""
import os
import signal
import socket
import time
import rig


def case():
    cluster = rig.Dev("--nodes 4")
    cluster.allow_reloads(2)
    cluster.volume("a", primary=4, replicas="1,3"), cluster.volume("b", primary=3, replicas="1,4")
    near, far = cluster.mount(2), cluster.mount(4)
    for name in "a/lock", "b/count":
        rig.save(f"{far}/{name}", b"0"), os.chmod(f"{far}/{name}", 0o666)
    dispatcher, worker, rival = [rig.Process(rig.LIBRARY if "library" in rig.VARIANT else {}) for _ in range(3)]
    for process in dispatcher, worker:
        process.must(f"bool((socket := __import__('socket')) and (link := socket.socket({socket.AF_UNIX:d}, {socket.SOCK_DGRAM:d})))")
        process.must("os.setuid(65534)")
    worker.must("link.bind('\\0jobs')")
    def finish_last_job():
        return rig.CONTROL or worker.must(f"os.mkdir('{near}/b/done')")
    def take_job():
        return worker.must("socket.recv_fds(link, 1, 1)[1][0]")
    def read(top):
        return f"int(os.pread(count := os.open('{top}/b/count', os.O_RDWR), 9, 0))"
    def write(number):
        return f"(os.pwrite(count, b'{number}', 0), os.fsync(count))"
    def take_lock(top):
        return f"fcntl.flock(lock := os.open('{top}/a/lock', os.O_RDWR), fcntl.LOCK_EX)"

    dispatcher.must(take_lock(near))
    dispatcher.must("(link.connect('\\0jobs'), socket.send_fds(link, [b'j'], [lock]), os.close(lock))")
    rival.begin(take_lock(far))
    rig.need(rival.answer(1) == "waiting", "the lock is not held")
    if "crash" in rig.VARIANT:
        os.kill(cluster.pids(2)["daemon"], signal.SIGKILL), time.sleep(1)
        rig.until("a healthy cluster", lambda: cluster.is_healthy(2, "--cluster"))
        os.stat(f"{near}/a/lock")
    finish_last_job(), take_job()
    seen = worker.ask(read(near))
    if "read" in rig.VARIANT:
        rig.need(rival.answer() is None, "the lock did not pass on")
        return rig.failed(seen), f"the worker's read gave {seen}"
    "crash" in rig.VARIANT or cluster.fault("cut 2 --peer 4")
    rig.need(rival.answer() is None, "the lock did not pass on")
    rival.must(write(rival.must(read(far)) + 1))
    answer = seen if rig.failed(seen) else worker.ask(write(seen + 1))
    return rig.failed(answer), (f"the worker got {answer}" if rig.failed(answer) else
                                f"two synced additions under one lock, with no error, left the counter at {rival.must(read(far))}")


rig.main(case)
