#!/usr/bin/env python3
"""Between sites that are 240 ms apart, a planned stop and a takeover each fail calls. deploy.md allows 250 ms.

Three nodes are in three sites, and node 1 leads the volume. On each, a few processes append to files of their own and sync them,
half of them under the library. In the variant `power`, others deliver to Maildirs of their own.

stop   After `ok-to-stop`, node 1 is stopped. Right: no call fails on the other two.
power  Node 1 loses power. Right: no call fails on the other two.

A number after a comma is another round trip, in ms. Control: the same with a round trip of 2 ms.
"""

import os
import signal
import subprocess
import sys
import time

import faults
import rig
from fleet import Fleet, send

WRITER = """if True:
    import errno, os, random, sys, time
    node, path, kind = sys.argv[1:]
    def call(function, *arguments):
        began, outcome = time.monotonic(), "ok"
        try:
            return function(*arguments)
        except OSError as error:
            outcome = errno.errorcode[error.errno]
            sys.exit(1)
        finally:
            os.write(1, f"{node} {function.__name__} {outcome} {began} {time.monotonic()}\\n".encode())
    fd = call(os.open, path + "/box", os.O_WRONLY | os.O_CREAT | os.O_APPEND)
    while not os.path.exists("over"):
        if kind == "append":
            call(os.write, fd, bytes(300)), call(os.fsync, fd)
        else:
            name = time.monotonic_ns()
            new = call(os.open, f"{path}/tmp/{name}", os.O_WRONLY | os.O_CREAT | os.O_EXCL)
            call(os.write, new, bytes(3000)), call(os.fsync, new), call(os.close, new)
            call(os.rename, f"{path}/tmp/{name}", f"{path}/new/{name}")
        time.sleep(random.random() * 0.4)"""


def case():
    how, _, round_trip = rig.VARIANT.partition(",")
    round_trip = 2 if rig.CONTROL else int(round_trip or 240)
    fleet = Fleet(3, sites=3, settings='polling = "never"\nstraggler_ms = 500\n')
    fleet.volume("mail")
    jobs = [(n, "append", env) for n in fleet.nodes for env in [{}, rig.LIBRARY] * 3]
    jobs += [(n, "deliver", env) for n in (2, 3) for env in [{}, {}, {}, {}, rig.LIBRARY] if how == "power"]
    for i in range(len(jobs)):
        os.makedirs(f"{fleet.mount(1)}/mail/homes/{i}/Maildir/tmp"), os.mkdir(f"{fleet.mount(1)}/mail/homes/{i}/Maildir/new")
    for wire in [faults.Wire(n) for n in fleet.nodes]:
        wire.delay(round_trip / 4)  # A packet passes two wires.
    time.sleep(6)
    writers = [
        (n, subprocess.Popen([sys.executable, "-Sc", WRITER, str(n), f"{fleet.mount(n)}/mail/homes/{i}/Maildir", kind], stdout=open("calls", "a"), env=os.environ | env))
        for i, (n, kind, env) in enumerate(jobs)
    ]
    time.sleep(10)
    rig.need(all(it.poll() is None for _, it in writers), "a call failed before the fault")
    rig.need(fleet.locate(2, "mail")["primary"] == 1, "node 1 no longer leads the volume")
    how == "stop" and fleet.must(2, f"emberfs ok-to-stop 1 --wait 20s {fleet.mount(2)}")
    began = time.monotonic()
    if how == "power":
        send(fleet.pids(1), signal.SIGSTOP), fleet.cut(1)
    else:
        fleet.stop(1)
    time.sleep(12), open("over", "w").close()

    calls = [line.split() for line in open("calls") if line[0] != "1"]
    longest = max(float(end) - float(start) for *_, start, end in calls if float(end) > began)
    failed = [it for it in calls if it[2] != "ok"]
    for node, name, outcome, start, end in failed:
        print(f"node {node}: {name} gave {outcome}, from {float(start) - began:+.1f} to {float(end) - began:+.1f} s")
    print(rig.run("grep -h -E 'stopping|stopped|now the primary' node?.log | cut -c12-170 | sort")[1])
    return not failed, f"{how} at {round_trip} ms: {len(failed)} calls failed on sound servers, and the longest took {longest:.1f} s"


rig.main(case, "etcd etcdctl nft cc")
