#!/usr/bin/env python3
"""Every server has a main disk of 200 MB and a large slow disk. Node 3 is down while 700 MB of mail arrive and age.

Right: node 3 catches up by itself within 70 s of its return, since its slow disk has room for all of it.
The control empties node 3's data directory before it returns.
"""

import os
import shutil
import time

import rig
import servers
from rig import must, run


def case():
    c = servers.Servers(mb=200, journal_mb=16)
    rig.need(c.start(1, 2, 3), "the nodes did not start")
    c.volume("v")
    for n in c.nodes:
        must(f"emberfs disk add {servers.Tmpfs(f'{rig.WORK}/slow{n}', 8000).path} --mount {c.mount(n)}")
    rig.save(f"{c.mount(1)}/v/first", b"mail")
    time.sleep(1)
    c.stop(3)
    for k in range(2800):
        rig.save(f"{c.mount(1)}/v/{k}", os.urandom(250_000))
        if k % 200 == 199:
            [must(f"emberfs disk age {c.mount(n)}") for n in (1, 2)]
            time.sleep(1)
    rig.CONTROL and shutil.rmtree(c.data(3))
    c.boot(3)
    began = time.time()

    def has_caught_up():
        time.sleep(3)
        print(f"{time.time() - began:.0f} s: MB on node 3's disks:", run("du -sm disk3 slow3 2>/dev/null | xargs")[1])
        return c.is_healthy(1, "--cluster")

    healed = rig.eventually(has_caught_up, 70)
    print(c.complaints(3), c.status(1, "--cluster")[:400], sep="\n")
    return healed, f"node 3 has {'' if healed else 'not '}caught up after {time.time() - began:.0f} s"


rig.main(case, "etcd etcdctl")
