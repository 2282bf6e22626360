#!/usr/bin/env python3
"""A site is given up while a node of another site is cut off from etcd. Later that node's disk goes back.

1. Node 1 is cut off. Node 2 loses etcd, and the operator gives up node 1's site.
2. Node 1 reaches node 2 again, but not etcd. Node 3 is cut off. Nodes 1 and 2 confirm a write.
3. Nodes 1 and 2 lose power. Node 2 starts with a disk from before that write.

Right: the command fails and gives up no node, or else no read gives the old bytes.
Control: node 2 loses etcd only after the command, and so confirms nothing with node 1.
"""

import json

from fleet import Fleet
from rig import CONTROL, eventually, main, must, run, save, serves, until


def case():
    c = Fleet(3, sites=3)
    until("the move", lambda: run("emberfs volume move --to 2 m2")[0] == 0)
    save("m2/mail", b"old")
    c.cut(1)
    until("node 1 to be missed", lambda: run("emberfs ok-to-stop 3 m3")[0] != 0)
    until("an image", lambda: run("rm -rf image2 && cp -a data2 image2")[0] == 0)
    # The command runs at etcd's address, and must still reach node 2.
    lose_etcd = "nft add rule ip f i tcp sport 2379 drop"
    if CONTROL:
        until("give-up", lambda: run("emberfs give-up --site s1 m3")[0] == 0)
    c.must(2, lose_etcd)
    code, said = (0, "") if CONTROL else run("emberfs give-up --site s1 m3")
    if code:
        return not any(it["is_given_up"] for it in json.loads(must("emberfs node list --json m3"))), said

    c.cut(3)
    c.must(1, "nft insert rule ip f i ip saddr 10.9.0.2 accept")
    c.must(2, "nft insert rule ip f i ip saddr 10.9.0.1 accept")
    if not eventually(lambda: serves("m2"), 15):
        return True, "nodes 1 and 2 confirmed nothing"
    save("m2/mail", b"new")
    c.kill(1, 2)
    must("rm -r data2 && mv image2 data2")
    c.heal(), c.start(2)
    eventually(lambda: run("cat m3/mail", limit=10)[0] == 0, 20)
    read = run("cat m3/mail", limit=10)[1]
    return read != "old", f"after a confirmed write of 'new', node 3 read {read!r}"


main(case, "etcd etcdctl nft nsenter")
