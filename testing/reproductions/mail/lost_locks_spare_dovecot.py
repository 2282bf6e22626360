#!/usr/bin/env python3
"""Root's scripts on server 1 lose their locks while Dovecot delivers mail there. Dovecot is no part of their families.

An agent starts Dovecot between two locks, and a job has left a third in a socket. Server 1 is then cut off from the locks' volume alone.
Right: no delivery and no idle session notices, and each message is there once. In the control nothing is cut.
With `under` the agent starts Dovecot under its first lock. With `whole`, `crash` or `pause` the fault hits the mail too, so that busy workers
may be killed. The master, the idle sessions and all deliveries after the fault must still do well. `reload` reloads the node first.
With `daemon` a shell starts Dovecot as a daemon under the agent's second lock, and with `orphan` it leaves `dovecot -F` in the background.
With `marked` that shell has once had a lock.
`mdbox`, `guest` and `mount` change the format, distrust the clocks and leave out the library. Words are joined by `-`."""

import collections
import itertools
import signal
import time
from pathlib import Path

import rig
import site3

WORDS = set(rig.VARIANT.split("-"))
BUSY, IDLE, OPS = ["ada", "bob", "eve"], ["ian", "joy", "kim", "lee"], f"{site3.MOUNT}/ops"
MASTER = r"\S*dovecot( -F)?$"
BY_A_SHELL = bool(WORDS & {"daemon", "orphan"})
AGENT = f"""
import fcntl, os, socket, subprocess, sys, time
def take(name): fcntl.flock(fd := os.open("{OPS}/" + name, os.O_RDWR | os.O_CREAT), fcntl.LOCK_EX); return fd
first = take("first")
{"under" in WORDS} or os.close(first)
{BY_A_SHELL} or subprocess.Popen(["env", *sys.argv[1:], "dovecot", "-F"])
time.sleep(0.5)
{"under" in WORDS} and os.close(first)
second = take("second")
ends = socket.socketpair()
if not os.fork():
    os.close(second), socket.send_fds(ends[0], [b"l"], [take("third")]), os._exit(0)
time.sleep(999)
"""
start_plainly = site3.Machine.start_dovecot


def start_dovecot(machine):
    if machine.n != 1:
        return start_plainly(machine)
    Path("agent.py").write_text(AGENT)
    machine.must(f"emberfs volume create --primary 3 --replicas 1,2 {OPS}")
    machine.daemon(f"python3 {rig.WORK}/agent.py {site3.PRELOAD * machine.library}", "master")
    if BY_A_SHELL:
        rig.until("the agent's locks", lambda: machine.run(f"test -e {OPS}/third")[0] == 0)
        lock = f"exec 9>{OPS}/own; flock 9; exec 9>&-; " * ("marked" in WORDS)
        start = f"{site3.PRELOAD * machine.library} dovecot{' -F &' * ('orphan' in WORDS)}"
        machine.must(f"exec >>{rig.WORK}/master1.log 2>&1; setsid -w sh -c '{lock}{start}'")


def deliver_until(ends, user, results):
    for number in itertools.count():
        if ends:
            return
        began = time.monotonic()
        try:
            said = site3.deliver(1, [user], f"m{number}")[0]
        except OSError as error:
            said = repr(error)
        results.append((user, f"m{number}", began, time.monotonic() - began, said))
        time.sleep(0.01)


def case():
    site3.Machine.start_dovecot = start_dovecot
    format, library = "mdbox" if "mdbox" in WORDS else "maildir", () if "mount" in WORDS else site3.NODES
    site = site3.Site(BUSY + IDLE, format, trusted="guest" not in WORDS, routing=False, library=library)
    for user in BUSY + IDLE:
        site[2].run(f"emberfs volume move {Path(site3.home(user)).parent} --to 2")
    sessions = [site3.Imap(1, user) for user in IDLE]
    for session in sessions:
        session.select("INBOX"), session.ask("APPEND INBOX", site3.letter("early"))
    ends, results, masters = [], [], site[1].pids(MASTER)
    load = [rig.background(deliver_until, ends, user, results) for user in BUSY]
    time.sleep(2)
    if "reload" in WORDS:
        site[1].signal("daemon", signal.SIGTERM), time.sleep(1), site.wait_until_healthy()
    free = f"flock -n {OPS}/second true && flock -n {OPS}/third true"
    rig.need(all(site[2].run(f"flock -n {OPS}/{it} true")[0] for it in ("second", "third")), "a lock is not held")

    if "crash" in WORDS:
        site[1].signal("daemon", signal.SIGKILL)
    elif "pause" in WORDS:
        site[1].signal("daemon", signal.SIGSTOP)
    elif "whole" in WORDS:
        site[1].cut()
    elif not rig.CONTROL:
        rules = "chain i { type filter hook input priority 0; ip saddr 10.0.0.3 drop; }"
        rig.must(f"nsenter --net=/run/netns/m1 nft 'table ip cut {{ {rules}; }}'")
    rig.CONTROL or rig.until("the locks to pass on", lambda: site[2].run(free)[0] == 0)
    time.sleep(3)
    site[1].signal("daemon", signal.SIGCONT)
    rig.CONTROL or WORDS & {"crash", "pause"} or site[1].heal()
    site.wait_until_healthy(), time.sleep(5)
    excused_until = time.monotonic() if WORDS & {"whole", "crash", "pause"} else 0
    time.sleep(4), ends.append(True)
    [it.join() for it in load]

    wrong = [
        f"{user} {subject}: {said}"
        for user, subject, began, _, said in results
        if began > excused_until and said[0] != "2"
    ]
    wrong += ["the master has gone"] * (not masters or not set(masters) <= set(site[1].pids(MASTER)))
    for session in sessions:
        try:
            session.ask("APPEND INBOX", site3.letter("late"))
        except (OSError, site3.Refused) as error:
            wrong.append(f"{session.user}'s idle session: {error!r}")
    for user in BUSY:
        (reader := site3.Imap(2, user)).select("INBOX")
        found = collections.Counter(subject for _, _, subject, _ in reader.fetch())
        accepted = [it[1] for it in results if it[0] == user and it[4][0] == "2"]
        wrong += [f"{user} has {found[it]} of {it}" for it in accepted if found[it] != 1]
    print(*wrong[:10], *[line[:200] for line in site.complaints()[:6]], sep="\n")
    refused, slowest = sum(it[4][0] != "2" for it in results), max(it[3] for it in results)
    return (
        not wrong,
        f"{len(wrong)} wrong. {refused} of {len(results)} deliveries failed, and the slowest took {slowest:.2f} s",
    )


rig.main(case, "dovecot etcd nft nsenter")
