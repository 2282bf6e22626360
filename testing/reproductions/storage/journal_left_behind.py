#!/usr/bin/env python3
"""The operator gives each node a `log_dir`, one node at a time, as configuration.md allows. Later the servers lose power, and the new devices do not
come back, as a tmpfs does not. The operator takes the setting out, and starts the nodes. Each finds the journal that it once left in `data_dir`.

Right: all fsynced mail is there, or the volume waits for `accept-loss` (promise 58). In the variant `pair`, only nodes 1 and 2 have a `log_dir`, and node 3,
which keeps its disk, was down before the power cut. Control: the old journals in `data_dir` are deleted once they are out of use.
"""

import time

from fleet import Fleet
from rig import CONTROL, VARIANT, WORK, contents, eventually, main, must, run, save, serves, until


def case():
    c = Fleet(3)
    c.volume("v")
    save("m1/v/first", b"mail")
    changed = c.nodes[: 2 if VARIANT == "pair" else 3]
    for n in changed:
        c.stop(n)
        must(f"mkdir -m 700 nvme{n} && sed -i '1i log_dir = \"{WORK}/nvme{n}\"' {c.config(n)}")
        c.start(n)
        until("a healthy cluster", c.is_well)
        if CONTROL:
            must(f"rm -r data{n}/log")
    if VARIANT == "pair":
        c.kill(3)
        until("two copies", lambda: serves("m1/v"))
    for i in range(200):
        save(f"m1/v/{i}", b"mail")
        time.sleep(0.02)
    c.kill(*changed)
    for n in changed:
        must(f"sed -i '/^log_dir/d' {c.config(n)}")
    c.start(*c.nodes)
    until("the mounts", lambda: all(map(c.is_mounted, c.nodes)))
    is_up = eventually(lambda: serves("m1/v"), 12)
    run("emberfs status --cluster m1 | head -3", show=True)
    if not is_up:
        return True, "the volume waits"
    lost = sum(contents(f"m1/v/{i}") != b"mail" for i in range(200))
    return not lost, f"the volume serves, and {lost} of 200 fsynced messages are lost"


main(case, "etcd etcdctl nft nsenter")
