#!/usr/bin/env python3
"""Two commands change the entry of node 3, half a second apart. A server has lost its power, so the first waits 1.4 s for it.

Variant `drain`: node 5 is off. `node cordon 3` runs, and then `node drain 3`.
Variant `forget`: node 3 is off. `give-up --rack` runs for its rack, and then `node drain 3` and `node forget 3`.
Right: a command that has exited with 0 holds. So node 3 stays draining or forgotten. The first command may fail.
The control lets the first command end before the second begins.
"""

import subprocess
import time

import rig
from fleet import Fleet
from rig import say


def case():
    cluster, forgets = Fleet(5), rig.VARIANT == "forget"
    m, dead = cluster.mount(1), 3 if forgets else 5
    cluster.volume("v", primary=1, replicas="2,4")
    if forgets:
        rig.must(f"emberfs volume move {m} --to 4 && emberfs node drain 3 {m} && emberfs node drain --undo 3 {m}")
    cluster.wait_healthy()
    cluster.cut(dead), cluster.kill(dead)
    time.sleep(2)
    first = subprocess.Popen(["emberfs", *(["give-up", "--rack", "r3"] if forgets else ["node", "cordon", "3"]), m])
    first.wait() if rig.CONTROL else time.sleep(0.5)
    code, _ = say(f"emberfs node {'forget' if forgets else 'drain'} 3 {cluster.mount(2)}", limit=30)
    first_code = first.wait(70)
    say(f"emberfs node list {m}")
    state, wanted = cluster.list_nodes()[3]["state"], "forgotten" if forgets else "draining"
    return code in range(1, 128) or state == wanted, f"the commands exited with {first_code} and {code}; node 3 is {state}, and should be {wanted}"


rig.main(case, "etcd etcdctl nft nsenter")
