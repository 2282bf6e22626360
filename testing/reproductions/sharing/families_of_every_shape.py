#!/usr/bin/env python3
"""Many families on node 2 each hold a lock in volume a, and lose it. Node 3 takes each lock, and syncs a record in volume b.
Then one process of each family writes over that record. Each function below is one shape of family, and runs with each kind of lock.
Right: a member's write fails and the record stays, and a stranger's write works. Control: the members write nothing.

The variant is a list of words, joined by `-`. The fault is a cut from all until the locks have passed on, or `far`: a cut from volume a alone,
during which the writes are made; `crash`: the daemon is killed; `pause`: it is frozen; `reload`: it is reloaded before the cut;
`twice`: it is killed after the cut; `restart`: the whole node restarts. `library` runs the families under the library, `guest` distrusts the clock, and `local` has node 2 lead volume b.
Any other word picks the shapes or the kinds of lock that have it in their names. The `racing` shapes run only if they are picked,
since they are right only if the node's search of its processes ends before their holders do.
`unfinalized` keeps the cluster at the last version."""

import itertools
import os
import queue
import signal
import socket
import subprocess
import sys
import time

import rig

AGENT = r"""
import ctypes, errno, fcntl, os, resource, socket, struct, subprocess, sys, threading
libc, lock, data = ctypes.CDLL(None), None, None

def serve(name):
    global link
    (link := socket.socket(socket.AF_UNIX)).connect("\0agents")
    link.sendall(name.encode() + b"\n")
    while line := link.recv(4096):
        try: answer = eval(line, globals())
        except OSError as error: answer = errno.errorcode[error.errno]
        link.sendall(repr(answer).encode() + b"\n")
    os._exit(0)

def fork(name, keeps_lock):
    if not os.fork():
        link.close()
        if lock is not None and not keeps_lock: drop()
        serve(name)

def drop():
    global lock
    libc.close(lock)
    lock = None

def take(kind, path):
    global lock
    if kind == "file": return os.close(os.open(path, os.O_CREAT | os.O_EXCL, 0o666))
    if lock is None: lock = os.open(path, os.O_RDWR)
    set_lock(kind, fcntl.F_WRLCK)

def give_up(kind, path):
    os.unlink(path) if kind == "file" else set_lock(kind, fcntl.F_UNLCK)

def set_lock(kind, mode):
    if kind == "flock": fcntl.flock(lock, fcntl.LOCK_UN if mode == fcntl.F_UNLCK else fcntl.LOCK_EX | fcntl.LOCK_NB)
    else: fcntl.fcntl(lock, fcntl.F_OFD_SETLK if kind == "ofd" else fcntl.F_SETLK, struct.pack("hhqqi4x", mode, 0, 0, 0, 0))

def become(uid):
    os.setgroups([]), os.setgid(uid), os.setuid(uid)

def scribble(path):
    # A program may ignore a failed `open`, and try again.
    for tries in range(5):
        try: fd = os.open(path, os.O_RDWR) if data is None else data; break
        except OSError:
            if tries == 4: raise
    os.pwrite(fd, b"stale!", 0), os.fsync(fd)
    return tries

serve(sys.argv[1])
"""
WORDS = set(rig.VARIANT.split("-")) - {""}
FAULTS = {"far", "crash", "pause", "reload", "twice", "restart", "unfinalized", "library", "guest", "local"}
SHARED, KINDS = ("flock", "ofd"), ("flock", "ofd", "posix", "file")
MIDWAY, ALONE = object(), object()
NAMES, ARRIVALS, LINKS, SHAPES = itertools.count(), {}, [], []


class Agent:
    """A process that evaluates what it is sent. `start` is given its name."""

    def __init__(self, start):
        ARRIVALS[name := f"agent{next(NAMES)}"] = queue.SimpleQueue()
        start(name)
        self.link = ARRIVALS[name].get(timeout=60)
        LINKS.append(self.link)  # An agent exits when its link closes.
        self.name, self.pid = (
            name,
            int.from_bytes(self.link.getsockopt(socket.SOL_SOCKET, socket.SO_PEERCRED, 4), "little"),
        )

    def ask(self, expression):
        self.link.sendall(expression.encode())
        return eval(self.link.recv(4096) or "'killed'")

    def must(self, expression):
        rig.need(not rig.failed(answer := self.ask(expression)), f"{expression}: {answer}")
        return answer

    def fork(self, keeps_lock=False):
        return Agent(lambda name: self.must(f"fork({name!r}, {keeps_lock})"))

    def run(self, prefix="", around="{}"):
        """Starts another program, which inherits no descriptor."""
        line = around.format(f"{sys.executable} -S {rig.WORK}/agent.py NAME")
        return Agent(
            lambda name: self.must(f"bool(subprocess.Popen({f'{prefix} {line}'.replace('NAME', name)!r}, shell=True))")
        )

    def kill(self):
        os.kill(self.pid, signal.SIGKILL)
        self.link.recv(1)
        rig.until("an exit", lambda: b"\tZ" in (rig.contents(f"/proc/{self.pid}/status") or b"\tZ"))

    def send_lock(self, to):
        to.must(f"(inbox := socket.socket(1, 2)).bind('\\0{to.name}')")
        self.must(
            f"(out := socket.socket(1, 2)).connect('\\0{to.name}'), socket.send_fds(out, [b'l'], [lock]), out.close()"
        )

    def receive_lock(self):
        self.must("(lock := socket.recv_fds(inbox, 1, 1)[1][0])")


def welcome(server):
    while True:
        link = server.accept()[0]
        ARRIVALS[link.recv(99).decode().strip()].put(link)


class Family:
    """A shape's lock and record. A shape yields for the fault, and returns the process that then writes.
    If it yields `MIDWAY`, it goes on once the lock has passed on, and then yields for the end of the fault.
    If it yields `ALONE`, all such shapes get that far before any other takes a lock. They must be defined first."""

    def __init__(self, cluster, top, kind, name):
        self.kind, self.name, self.top, self.head = kind, name, top, top.fork()
        ending = "/dovecot-uidlist.lock" if kind == "file" else "/lock"
        self.lock, self.far_lock = (f"{cluster.mount(n)}/a/{name}{ending}" for n in (2, 3))
        self.data, self.far_data = (f"{cluster.mount(n)}/b/{name}" for n in (2, 3))
        os.mkdir(os.path.dirname(self.far_lock), 0o777)
        for path in [self.far_data] + [self.far_lock] * (kind != "file"):
            rig.save(path, b"")

    def take(self, who=None):
        (who or self.head).must(f"take({self.kind!r}, {self.lock!r})")
        return who or self.head

    def take_by_a_child(self):
        """Has the head open the lock's file, and leave the locking to a child that keeps it."""
        self.head.must(f"(lock := os.open({self.lock!r}, os.O_RDWR))")
        self.take(self.head.fork(True))

    def give_up(self):
        self.head.must(f"give_up({self.kind!r}, {self.lock!r})")

    def open(self, who):
        who.must(f"(data := os.open({self.data!r}, os.O_RDWR))")
        return who

    def tell(self, who):
        """Has a process make changes until it has had its error."""
        rig.need("EIO" in [who.ask(f"os.mkdir('{self.data}.{who.name}.{it}')") for it in range(4)], "no error")


def member(kinds=KINDS):
    return lambda shape: SHAPES.append((shape, kinds, True)) or shape


def stranger(kinds=KINDS):
    return lambda shape: SHAPES.append((shape, kinds, False)) or shape


@stranger()
def stranger_orphaned_between_two_locks(it):
    it.take(), it.give_up()
    master = (middle := it.head.fork()).fork()
    middle.kill(), time.sleep(0.05)
    yield ALONE  # An orphan is in the family of every lock that is held at its birth.
    it.take()
    yield
    return master.fork()


@member()
def holder(it):
    it.take()
    yield
    return it.head


@member()
def child(it):
    child = it.take().fork()
    yield
    return child


@member()
def child_with_an_open_file(it):
    child = it.open(it.take().fork())
    child.must("os.pwrite(data, b'early', 0), os.fsync(data)")
    yield
    return child


@member()
def child_after_the_loss(it):
    it.take()
    yield
    return it.head.fork()


@member()
def great_grandchild(it):
    child = it.take().fork().fork().fork()
    yield
    return child


@member()
def child_of_a_thread(it):
    fork = "threading.Thread(target=lambda: (fork({!r}, False), threading.Event().wait()), daemon=True).start()"
    child = Agent(lambda name: it.take().must(fork.format(name)))
    yield
    return child


@member()
def child_of_a_holding_thread(it):
    it.head.must(f"(thread := threading.Thread(target=take, args=({it.kind!r}, {it.lock!r}))).start(), thread.join()")
    child = it.head.fork()
    yield
    return child


@member()
def program_under_setsid(it):
    child = it.take().run("setsid")
    yield
    return child


@member()
def program_under_su(it):
    child = it.take().run("su root -s /bin/sh -c", "'{}'")
    yield
    return child


@member()
def program_in_a_pid_namespace(it):
    child = it.take().run("unshare -pf")
    yield
    return child


@member()
def child_of_another_user(it):
    it.head.must("become(5000)")
    child = it.take().fork()
    yield
    return child


@member()
def child_of_a_holder_that_execs(it):
    it.take().must("lock is None or os.set_inheritable(lock, True)")
    again = "os.execv(sys.executable, [sys.executable, '-S', sys.argv[0], {!r}])"
    child = Agent(lambda name: it.head.link.sendall(again.format(name).encode())).fork()
    yield
    return child


@member()
def orphan_that_has_called(it):
    child = it.open((middle := it.take().fork()).fork())
    middle.kill()
    yield
    return child


@member()
def orphan_by_a_double_fork(it):
    child = (middle := it.take().fork()).fork()
    middle.kill()
    yield
    return child


@member()
def orphan_that_has_had_a_lock_of_its_own(it):
    child = (middle := it.take().fork()).fork()
    middle.kill()
    child.must(f"fcntl.flock(own := os.open('{it.data}.own', os.O_CREAT), fcntl.LOCK_EX), os.close(own)")
    yield
    return child


@member()
def orphan_under_su(it):
    child = it.take().run("su root -s /bin/sh -c", "'{} &'")
    yield
    return child


@member()
def orphan_of_another_user(it):
    it.head.must("become(5000)")
    child = (middle := it.take().fork()).fork()
    middle.kill()
    yield
    return child


@member()
def orphan_below_a_subreaper_that_has_had_a_lock(it):
    it.take(), it.give_up()
    return (yield from orphan_below_a_subreaper(it))


@member()
def orphan_below_a_subreaper(it):
    it.head.must("libc.prctl(36, 1, 0, 0, 0)")
    child = (middle := it.take(it.head.fork()).fork()).fork()
    middle.kill()
    yield
    return child


@member(KINDS[:-1])  # The error ends a lock file's family.
def orphan_that_its_holder_adopts_after_the_error(it):
    it.head.must("libc.prctl(36, 1, 0, 0, 0)")
    script = it.take().fork()
    yield
    it.tell(it.head), time.sleep(0.05)
    child = script.fork()
    script.kill()
    return child


@member()
def orphan_after_the_loss(it):
    child = it.take().fork()
    yield
    it.head.kill()
    return child


@member()
def orphan_midway(it):
    child = it.take().fork()
    yield MIDWAY
    it.head.kill()
    yield
    return child


@member()
def orphan_midway_with_the_holders_file(it):
    child = it.open(it.take()).fork()
    yield MIDWAY
    it.head.kill()
    yield
    return child


@member()
def child_of_a_holder_that_unlocks_midway(it):
    child = it.take().fork()
    yield MIDWAY
    it.head.ask(f"give_up({it.kind!r}, {it.lock!r})")
    yield
    return child


@member()
def child_just_before_the_error(it):
    it.take()
    yield
    tell = f"fork({{!r}}, False), os.mkdir('{it.data}.told')"
    return Agent(lambda name: it.head.ask(tell.format(name)))


@member(SHARED)
def orphan_of_a_taker_whose_lock_lives_on(it):
    it.take().fork(True)
    child = it.head.fork()
    it.head.kill()
    yield
    return child


@member()
def racing_orphan_of_another_user(it):
    it.head.must("become(5000)")
    child = it.take().fork()
    yield
    it.head.kill()
    return child


@member()
def orphan_with_the_holders_file(it):
    it.head.must("become(5000)")
    child = it.open(it.take()).fork()
    yield
    it.head.kill()
    return child


@member()
def elder_child_with_the_holders_file(it):
    child = it.open(it.head).fork()
    it.take()
    yield
    return child


@member()
def child_of_a_holder_that_was_told(it):
    child = it.take().fork()
    yield
    it.tell(it.head)
    it.head.ask("lock is None or drop()")
    return child


@member()
def child_after_a_second_lock(it):
    it.take().must(f"fcntl.flock(other := os.open('{it.data}.other', os.O_CREAT), fcntl.LOCK_EX)")
    child = it.head.fork()
    child.must("os.close(other)"), it.head.must("os.close(other)")
    yield
    return child


@member()
def child_without_a_main_thread(it):
    child = it.take().fork()
    move = "threading.Thread(target=serve, args=({!r},)).start(), libc.pthread_exit(None)"
    child = Agent(lambda name: child.link.sendall(move.format(name).encode()))
    yield
    return child


@member()
def child_that_has_been_logging(it):
    child = it.open(it.take().fork())
    child.must("[os.pwrite(data, b'early', 0) for _ in range(5)], os.fsync(data)")
    yield
    child.ask("os.pwrite(data, b'stale!', 0), os._exit(0)")
    return it.head


@member(SHARED)
def child_across_a_second_request(it):
    child = it.take().fork()
    time.sleep(0.1), it.take()
    yield
    return child


@member(SHARED)
def scripts_child(it):
    it.head.must(f"become(5000), (lock := os.open({it.lock!r}, os.O_RDWR))")
    it.take(it.head.fork(True)).kill()
    child = it.head.fork()
    yield
    return child


@member(SHARED)
def scripts_orphan_after_the_loss(it):
    it.head.must(f"become(5000), (lock := os.open({it.lock!r}, os.O_RDWR))")
    it.take(it.head.fork(True)).kill()
    child = it.open(it.head).fork()
    yield
    it.head.kill()
    return child


@member(SHARED)
def child_of_an_opener_that_has_closed(it):
    it.take_by_a_child()
    child = it.head.fork()
    it.head.must("drop()")
    yield
    return child


@member(SHARED)
def leaving_opener(it):
    time.sleep(0.05), it.take_by_a_child()
    yield
    it.head.ask("drop()")
    return it.head


@member(SHARED)
def leaving_elder_child(it):
    it.head.must(f"(lock := os.open({it.lock!r}, os.O_RDWR))")
    sharer = it.head.fork(True)
    time.sleep(0.05), it.take()
    yield
    sharer.ask("drop()")
    return sharer


@member(SHARED)
def leaving_receiver(it):
    other = it.top.fork()
    time.sleep(0.05), it.take().send_lock(other), other.receive_lock()
    yield
    other.ask("drop()")
    return other


@member(SHARED)
def leaving_opener_that_unlocks(it):
    time.sleep(0.05), it.take_by_a_child()
    yield
    it.head.ask(f"give_up({it.kind!r}, {it.lock!r})"), it.head.ask("drop()")
    return it.head


@member(SHARED)
def orphan_of_an_opener(it):
    it.take_by_a_child()
    child = it.head.fork()
    it.head.kill()
    yield
    return child


@member(SHARED)
def child_of_a_receiver_that_has_closed(it):
    it.take().send_lock(other := it.top.fork()), other.receive_lock()
    child = other.fork()
    other.must("drop()")
    yield
    return child


@member(SHARED)
def orphan_of_a_receiver(it):
    it.take().send_lock(other := it.top.fork()), other.receive_lock()
    child = other.run("exec")
    other.kill()
    yield
    return child


@stranger(SHARED)
def stranger_beside_a_receiver(it):
    boss = it.top.fork()
    it.take(), time.sleep(0.05)
    sibling, other = boss.fork(), boss.fork()
    it.head.send_lock(other), other.receive_lock(), other.fork(), other.must("drop()")
    yield
    return sibling


@member(SHARED)
def child_of_an_elder_sharer_that_has_closed(it):
    it.head.must(f"(lock := os.open({it.lock!r}, os.O_RDWR))")
    sharer = it.head.fork(True)
    time.sleep(0.05), it.take()
    child = sharer.fork()
    sharer.must("drop()")
    yield
    return child


@stranger(["posix"])
def stranger_below_a_server_that_has_left_a_workers_own_lock(it):
    return (yield from child_of_an_opener_that_has_closed(it))


@member(SHARED)
def child_of_a_taker_that_has_closed(it):
    it.take().fork(True)
    child = it.head.fork()
    it.head.must("drop()")
    yield
    return child


@member(SHARED)
def child_of_a_daemon_that_kept_the_lock(it):
    daemon = it.take().fork(True)
    it.head.kill()
    child = daemon.fork()
    yield
    return child


@member(SHARED)
def receiver(it):
    (other := it.open(it.top.fork())).must("os.pwrite(data, b'early', 0), os.fsync(data)")
    it.take().send_lock(other), other.receive_lock()
    yield
    return other


@member(SHARED)
def receivers_child(it):
    (other := it.open(it.top.fork())).must("become(5001), os.pwrite(data, b'early', 0), os.fsync(data)")
    it.take().send_lock(other), other.receive_lock(), it.head.must("drop()")
    child = other.fork()
    yield
    return child


@member(SHARED)
def receivers_child_with_its_own_file(it):
    it.take().send_lock(other := it.top.fork()), other.receive_lock()
    child = other.fork()
    yield
    return child


@member(SHARED)
def racing_orphan_of_a_receiver(it):
    it.take().send_lock(other := it.open(it.top.fork())), other.receive_lock(), it.head.must("drop()")
    child = other.fork()
    yield
    other.kill()
    return child


@member(SHARED)
def receiver_after_the_loss(it):
    (other := it.open(it.top.fork())).must("become(5001), os.pwrite(data, b'early', 0), os.fsync(data)")
    it.take().send_lock(other), it.head.must("drop()")
    yield
    other.receive_lock()
    return other


@member(SHARED)
def receivers_child_after_the_loss(it):
    it.take().send_lock(other := it.top.fork()), it.head.must("drop()")
    yield
    other.receive_lock()
    return other.fork()


@member(SHARED)
def child_of_a_late_receiver(it):
    other = it.open(it.top.fork())
    it.take()
    yield
    other.must("os.pwrite(data, b'synced', 0), os.fsync(data)")
    it.head.send_lock(other), other.receive_lock()
    return other.fork()


@member(SHARED)
def child_of_a_late_receiver_that_has_closed(it):
    other = it.top.fork()
    it.take()
    yield
    it.head.send_lock(other), other.receive_lock()
    child = other.fork()
    other.ask("drop()")
    return child


@stranger()
def stranger_of_the_same_user(it):
    other = it.open(it.top.fork())
    it.take()
    yield
    return other


@stranger()
def stranger_of_another_user(it):
    (other := it.top.fork()).must("become(5002)")
    it.take()
    yield
    return other


@stranger()
def stranger_above_the_holder(it):
    it.take(it.head.fork())
    yield
    return it.head.fork()


@stranger()
def stranger_born_before_the_lock(it):
    child = it.head.fork()
    time.sleep(0.05), it.take()
    yield
    return child


@stranger(["flock"])
def stranger_born_of_an_opener_before_the_lock(it):
    child = it.head.fork()
    time.sleep(0.05), it.take_by_a_child(), it.head.kill()
    yield
    return child.fork()


@stranger(["flock"])
def stranger_born_of_an_opener_after_its_close(it):
    it.take_by_a_child(), it.head.must("drop()"), time.sleep(0.05)
    child = it.head.fork()
    yield
    return child


@stranger(["flock"])
def stranger_once_an_opener_has_closed(it):
    it.take_by_a_child(), it.head.must("drop()")
    yield
    return it.head


@stranger()
def stranger_born_between_two_locks(it):
    it.take(), it.give_up()
    master = it.head.fork()
    time.sleep(0.05), it.take()
    yield
    return master.fork()


@stranger()
def stranger_born_under_an_earlier_lock(it):
    master = it.take().fork()
    it.give_up(), time.sleep(0.05), it.take()
    yield
    return master.fork()


@stranger(KINDS[:-1] if "far" in WORDS else KINDS)  # A lock file cannot be removed while its volume is cut off.
def stranger_born_after_the_error(it):
    it.take()
    yield
    it.tell(it.head)
    it.head.ask(f"give_up('file', {it.lock!r}) if lock is None else drop()"), time.sleep(0.05)
    return it.head.fork()


@stranger()
def stranger_below_a_member_after_the_exit(it):
    master = it.take().fork()
    yield
    it.head.kill(), time.sleep(0.5)
    return master.fork()


def in_parallel(work, items):
    results = {}

    def attempt(item):
        try:
            results[item] = work(item)
        except Exception as error:
            results[item] = rig.SetupFailed(f"{item[0].name}: {error!r}")

    [it.join() for it in [rig.background(attempt, it) for it in items]]
    return [results[it] for it in items]


def case():
    os.umask(0)
    cluster = rig.Dev(
        "--nodes 4 --lock-file dovecot-uidlist.lock"
        + " --clock-runs-through-pauses=false" * ("guest" in WORDS)
        + " --unfinalized" * ("unfinalized" in WORDS)
    )
    cluster.volume("a", primary=4, replicas="1,3")
    cluster.volume(
        "b", **({"primary": 2, "replicas": "1,3"} if "local" in WORDS else {"primary": 3, "replicas": "1,4"})
    )
    if WORDS & {"crash", "reload", "twice"}:
        cluster.allow_reloads(2)
    with open("agent.py", "w") as file:
        file.write(AGENT)
    (server := socket.socket(socket.AF_UNIX)).bind("\0agents"), server.listen(999), rig.background(welcome, server)
    start = [sys.executable, "-S", f"{rig.WORK}/agent.py"]
    top = Agent(
        lambda name: subprocess.Popen([*start, name], env=os.environ | (rig.LIBRARY if "library" in WORDS else {}))
    )
    rivals = Agent(lambda name: subprocess.Popen([*start, name]))
    families = []
    for shape, kinds, is_member in SHAPES:
        for name, kind in ((f"{shape.__name__}.{kind}", kind) for kind in kinds):
            is_picked = ("racing" in name) == ("racing" in WORDS)
            if is_picked and all(word in name for word in WORDS - FAULTS):
                story = shape(family := Family(cluster, top, kind, name))
                family.first = next(story)
                families.append((family, story, is_member, rivals.fork()))
    for family, story, *_ in families:
        family.first is ALONE and next(story)
    time.sleep(0.5)

    if "reload" in WORDS:
        cluster.reload(2)
    for family, *_, rival in families:
        rig.need(rig.failed(rival.ask(f"take({family.kind!r}, {family.far_lock!r})")), f"{family.name} has no lock")
    if "crash" in WORDS:
        cluster.reload(2, signal.SIGKILL)
    elif "restart" in WORDS:
        cluster.allow_reloads(2)
    else:
        cluster.fault("pause 2" if "pause" in WORDS else "cut 2" + " --peer 4" * ("far" in WORDS))
    for family, *_, rival in families:
        rig.until("a lock to pass on", lambda: rival.ask(f"take({family.kind!r}, {family.far_lock!r})") is None)  # noqa: B023
        record = f"os.write(fd := os.open({family.far_data!r}, os.O_RDWR), b'synced'), os.fsync(fd), os.close(fd)"
        rig.until("a record", lambda: not rig.failed(rival.ask(record)))  # noqa: B023
    if "pause" in WORDS:
        cluster.fault("resume 2")  # Until then no process can exit.
    else:
        time.sleep(1.5)
    in_parallel(lambda it: next(it[1]), [it for it in families if it[0].first is MIDWAY])
    if not WORDS & {"far", "crash", "pause", "restart"}:
        cluster.fault("heal 2")
    if "twice" in WORDS:
        time.sleep(2), cluster.reload(2, signal.SIGKILL)
    rig.until("the node's return", lambda: all(rig.serves(f"{cluster.mount(2)}/{it}") for it in "ab"["far" in WORDS :]))

    def finish(item):
        family, story, is_member, _ = item
        try:
            next(story)
        except StopIteration as end:
            writer = end.value
        began = time.monotonic()
        said = None if rig.CONTROL and is_member else writer.ask(f"scribble({family.data!r})")
        found, took = rig.contents(family.far_data), time.monotonic() - began
        is_right = found == b"synced" if is_member else said == 0
        return None if is_right else f"{family.name}: the write gave {said} in {took:.1f} s, and the file has {found}"

    wrong = [it for it in in_parallel(finish, families) if it]
    print(*wrong, sep="\n")
    rig.need(not any(isinstance(it, Exception) for it in wrong), "a family could not go on")
    return not wrong, f"{len(wrong)} of {len(families)} families were treated wrongly"


rig.main(case, "su setsid")
