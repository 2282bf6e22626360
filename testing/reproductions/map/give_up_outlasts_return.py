#!/usr/bin/env python3
"""A node is given up and returns while another is cut off. Later one disk goes back to an older state.

1. Node 1 dies and node 2 reboots, so recovery waits for node 1. The operator runs `give-up 1`.
   With the variant `site`, the operator gives up its site in advance instead.
2. Node 3 is cut off. Node 1 returns and catches up, so it is no longer given up. Nodes 1 and 2 confirm a write.
3. Nodes 1 and 2 lose power. Node 2 starts with a disk from before that write, and the cut is healed.
4. Node 1 starts up to 15 s later, with its own disk.

Right: no read gives the old bytes, and in the end every node reads the new ones. Only one disk has lost anything.
Control: node 3 is cut off just after node 1 has returned, and not just before.
"""

import json
import time

from fleet import Fleet
from rig import CONTROL, VARIANT, eventually, main, must, need, run, save, serves, until


def case():
    c = Fleet(3, sites=3 * (VARIANT == "site"))
    c.volume("v", primary=2, replicas="1,3")
    must("emberfs volume move --to 2 m2")
    save("m2/v/mail", b"old")
    c.kill(1)
    if VARIANT == "site":
        until("give-up", lambda: run("emberfs give-up --site s1 m3")[0] == 0)
    c.kill(2)
    must("cp -a data2 image2")
    c.start(2)
    if VARIANT != "site":
        until("a recovery that waits", lambda: "waits for node 1" in run("emberfs status m3")[1])
        until("give-up", lambda: run("emberfs give-up 1 m3")[0] == 0)
    until("the volume", lambda: c.is_mounted(2) and serves("m2/v") and serves("m2"))
    until("the move", lambda: run("emberfs volume move --to 2 m2/v")[0] == 0)
    time.sleep(1)

    if not CONTROL:
        c.cut(3)
    c.start(1)
    until("node 1", lambda: c.is_mounted(1) and serves("m1/v"))
    time.sleep(3)
    c.cut(3)
    time.sleep(8)
    until("a write", lambda: serves("m2/v"))
    save("m2/v/mail", b"new")
    need(run("cat m1/v/mail") == (0, "new"), "node 1 lacks the write")
    until(
        "the map to withdraw it",
        lambda: not any(it["is_given_up"] for it in json.loads(must("emberfs node list --json m2"))),
    )

    c.kill(1, 2)
    must("rm -r data2 && mv image2 data2")
    c.start(2)
    c.heal()
    eventually(lambda: run("cat m3/v/mail", limit=10)[0] == 0, 15)
    first = run("cat m3/v/mail", limit=10)[1].split(": ")[-1]
    c.start(1)

    def read():
        return [run(f"cat m{node}/v/mail", limit=10) for node in c.nodes]

    until("the volume", lambda: not any(code for code, _ in read()))
    is_well = eventually(c.is_well, 10)
    print(run("emberfs status --cluster m2")[1])
    last = [text for _, text in read()]
    return first != "old" and last == ["new"] * 3, (
        f"without node 1, node 3 got {first!r}; in the end the nodes read {', '.join(last)}, "
        f"and status is {'healthy' if is_well else 'not healthy'}"
    )


main(case, "etcd etcdctl nft nsenter")
