#!/usr/bin/env python3
"""Where a lock's family ends. A holder on node 2 has a lock in volume a, and the node is cut off from a's primary.

A job writes a file of its own in the sound volume b. Each VARIANT says what is right. The control has no cut, and every job must then work.

`scheduler`: the holder starts a job during the cut. Right: it works.
`cron`: root holds a flock, and another user's process writes during the cut. Right: that works, and takes under a second.
The rest follow the cut.
`later`: the holder gets its error, closes the lock, and starts a job. Right: it works.
`service`: the holder had started a service under an earlier lock, and that starts a job. Right: it works.
`idle`: 100 strangers have had a file open in volume a. Right: all their writes work.
`sent`: the holder has sent its flock to a stranger over a socket, and kept its descriptor. Right: the stranger's job fails.
`su`: the holder, which has not been told, starts a job under `su`, which resets limits. Right: it fails.
`user`: an ordinary user's holder has a waiting job, and is killed a second after the cut. Right: the job fails.
`told`: the holder gets its error, and keeps its lock's descriptor. A script that it had started then starts a job. Right: that fails.
`crowd`: 200 children with 2,000 descriptors each have inherited the flock, and all make a file. Right: each has its error within 2 s.
`orphan`: the holder had started a job under `su`, and the job's parent has exited. Right: it fails.
`resent`: the holder sends the lost flock to a stranger, and keeps its descriptor. Right: the stranger's read fails.
"""

import time

import rig

CROWD = """
import resource, time
def crowd(top):
    resource.setrlimit(resource.RLIMIT_NOFILE, (4096, 4096))
    spare = [os.open('/dev/null', os.O_RDONLY) for _ in range(2000)]
    (orders, order), (results, result) = os.pipe(), os.pipe()
    for number in range(200):
        if not os.fork():
            os.read(orders, 1)
            began = time.monotonic()
            try:
                os.open(f'{top}/{number}', os.O_WRONLY | os.O_CREAT)
                os.write(result, b'w')
            except OSError:
                os.write(result, b'e' if time.monotonic() - began < 2 else b's')
            os._exit(0)
    return lambda: os.write(order, bytes(200)) and b''.join(os.read(results, 1) for _ in range(200))
"""


def link(holder, stranger):
    """Returns a function that sends the holder's lock to the stranger."""
    for process in holder, stranger:
        process.must("bool((socket := __import__('socket')) and (link := socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM)))")
    stranger.must("link.bind('\\0jobs')"), holder.must("link.connect('\\0jobs')")
    return lambda: (holder.must("socket.send_fds(link, [b'j'], [lock])"), stranger.must("socket.recv_fds(link, 1, 1)[1]"))


def case():
    cluster, variant = rig.Dev("--nodes 4"), rig.VARIANT
    cluster.volume("a", primary=4, replicas="1,3"), cluster.volume("b", primary=3, replicas="1,4")
    near, holder, stranger = cluster.mount(2), rig.Process(), rig.Process()
    job = f"echo job > {near}/b/job"
    rig.must("mkfifo -m 666 orders results")
    waiting = f"read _ < {rig.WORK}/orders; {job if variant == 'user' else f'({job})'}; echo $? > {rig.WORK}/results"
    holder.must("bool(subprocess := __import__('subprocess'))")
    send = link(holder, stranger)
    variant == "user" and holder.must("os.setuid(65534)")
    variant == "cron" and stranger.must("os.setuid(65534)")
    holder.must(f"(lock := os.open('{near}/a/lock', os.O_RDWR | os.O_CREAT))")
    take = "fcntl.lockf" if variant in ("user", "told", "orphan") else "fcntl.flock"
    if variant == "service":
        holder.must(f"{take}(lock, fcntl.LOCK_EX), subprocess.Popen({waiting!r}, shell=True).pid, {take}(lock, fcntl.LOCK_UN)")
        time.sleep(0.1)
    holder.must(f"{take}(lock, fcntl.LOCK_EX)")

    variant == "sent" and send()
    variant in ("user", "told") and holder.must(f"subprocess.Popen({waiting!r}, shell=True).pid")
    variant == "orphan" and holder.must(f"subprocess.call(['su', 'root', '-c', {f'({waiting}) > /dev/null &'!r}])")
    variant == "crowd" and holder.must(f"exec({CROWD!r}, globals()), bool(start := crowd('{near}/b'))")
    idle = [rig.Process() for _ in range(100 * (variant == "idle"))]
    for number, process in enumerate(idle):
        process.must(f"(fd := os.open('{near}/a/{number}', os.O_WRONLY | os.O_CREAT))")

    def verdict(has_worked, should_work):
        return has_worked == (should_work or rig.CONTROL), "the job has worked" if has_worked else "the job has failed"

    rig.CONTROL or cluster.fault("cut 2 --peer 4")
    if variant == "cron":
        times, end = [], time.monotonic() + 6
        while (began := time.monotonic()) < end:
            if rig.failed(stranger.ask(f"os.mkdir('{near}/b/{len(times)}')")):
                return False, "another user's call has failed"
            times.append(time.monotonic() - began), time.sleep(0.05)
        return max(times) < 1, f"the slowest of {len(times)} calls took {max(times):.3f} s"
    rig.CONTROL or time.sleep(5)
    if variant == "scheduler":
        return verdict(holder.ask(f"os.system({job!r})") == 0, True)
    cluster.fault("heal 2"), rig.until("the node's return", lambda: rig.serves(f"{near}/a"))

    for number in range(4 * (variant in ("later", "told"))):
        holder.ask(f"os.mkdir('{near}/a/{number}')"), time.sleep(0.02)
    if variant == "later":
        return verdict(holder.ask(f"os.close(lock) or os.system({job!r})") == 0, True)
    if variant == "idle":
        return verdict(not any(rig.failed(it.ask("os.write(fd, b'1')")) for it in idle), True)
    if variant == "sent":
        return verdict(stranger.ask(f"os.system({job!r})") == 0, False)
    if variant == "su":
        return verdict(holder.ask(f"subprocess.call(['su', 'root', '-c', {job!r}])") == 0, False)
    if variant == "resent":
        time.sleep(2), stranger.must(f"os.listdir('{near}/b')"), send()
        return verdict(not rig.failed(stranger.ask(f"os.listdir('{near}/b')")), False)
    if variant == "crowd":
        results = holder.must("start()")
        figure = f"{results.count(b'w')} made their files, and {results.count(b's')} waited over 2 s for an error"
        return results == (b"w" if rig.CONTROL else b"e") * 200, figure
    if variant == "user":
        time.sleep(1), holder.child.kill(), holder.child.wait(), time.sleep(2)
    return verdict(rig.must("echo > orders; cat results").strip() == "0", variant == "service")


rig.main(case, "su")
