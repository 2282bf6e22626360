#!/usr/bin/env python3
"""`emberfs roll` reloads three servers with a command that returns 2 s before the daemon stops, as `reboot` does.

Right: each server gets a new daemon before the next is asked to stop, no delivery fails, and no node stays cordoned.
A command that fails, hangs or restarts nothing stops the roll at its first server. So does a node that comes back sick.
The next roll lifts the cordon that such a roll has left, but not one that an operator sets while it runs, or in place of that one.
"""

import json
import os
import threading
from pathlib import Path

from rig import WORK, Enrolled, background, main, must, need, run, serves, start_etcd, until

# Node N is at 127.0.0.N. A command of emberfs gets its mount, since this machine has three.
SSH = f"""#!/bin/sh
export N=${{2##*.}}
[ "$3" = "emberfs status --json" ] && [ -e sick ] && {{ $3 {WORK}/m$N | sed 's/"healthy"/"degraded"/'; exit; }}
case "$3" in emberfs*) exec sh -c "$3 {WORK}/m$N" ;; *) exec sh -c "$3" ;; esac
"""
RELOAD = "cat pid? | xargs >>seen; (sleep 2; kill $(cat pid$N)) >/dev/null 2>&1 &"


def case():
    start_etcd("etcd", "http")
    must("emberfs init --dir cluster --etcd http://127.0.0.1:2379 127.0.0.1:7401@a 127.0.0.2:7402@b 127.0.0.3:7403@c")
    cluster = Enrolled.__new__(Enrolled)
    for node in 1, 2, 3:
        cluster.enroll(node)
    need(cluster.start(1, 2, 3), "no cluster")
    Path("ssh").write_text(SSH)
    os.chmod("ssh", 0o755)

    def roll(words):
        return run(f"emberfs roll --dir cluster {words}", env={"EMBERFS_SSH": f"{WORK}/ssh"}, limit=120, show=True)

    def list_cordoned():
        return [it["node"] for it in json.loads(must(f"emberfs node list --json {cluster.mount(1)}")) if it.get("is_cordoned")]

    failures, stop = [], threading.Event()

    def deliver():
        while not stop.wait(0.05):
            failures.extend([1] * (not serves(cluster.mount(1))))

    writer = background(deliver)
    code, _ = roll(f"--cordon --by rack '{RELOAD}'")
    stop.set(), writer.join()
    must("cat pid? | xargs >>seen")
    seen = [line.split() for line in Path("seen").read_text().splitlines()]
    renewed = [[old != new for old, new in zip(*pair, strict=True)] for pair in zip(seen, seen[1:], strict=False)]
    cordoned = list_cordoned()
    must(f"emberfs ok-to-stop 2 --wait 60 {cluster.mount(1)}")
    refusals = [roll(f"--nodes 2,3 {words}") for words in ("--cordon false", "--wait 2 true", "--wait 0 'exec sleep 100'")]
    left = [list_cordoned()]
    Path("sick").touch()
    refusals.append(roll("--nodes 2,3 --wait 5 'kill $(cat pid$N)'"))
    until("node 2", lambda: cluster.is_healthy(2))
    operator = f"[ $N = 3 ] || emberfs node cordon 3 {cluster.mount(1)}"
    resumed = roll(f"--nodes 2,3 --cordon --allow-degraded '{operator}; kill $(cat pid$N)'")[0]
    left.append(list_cordoned())
    refusals.append(roll("--nodes 2,3 --cordon false"))
    must(f"emberfs node uncordon 2 {cluster.mount(1)} && emberfs node cordon 2 {cluster.mount(1)}")
    resumed += roll("--nodes 2 --allow-degraded 'kill $(cat pid$N)'")[0]
    left.append(list_cordoned())
    have_stopped = all(code == 1 and "give --nodes 2,3" in said for code, said in refusals) and roll("--nodes 4")[0] == 1
    is_in_turn = renewed == [[at == step for at in range(3)] for step in range(3)]
    return (code, failures, cordoned, resumed, left) == (0, [], [], 0, [[2], [3], [2, 3]]) and is_in_turn and have_stopped, (
        f"exit {code}; new daemons at each step: {renewed}; {len(failures)} failed; cordoned: {cordoned}; stops: {have_stopped}; "
        f"resumed: {resumed}; cordoned before and after that: {left}"
    )


main(case, "etcd etcdctl")
