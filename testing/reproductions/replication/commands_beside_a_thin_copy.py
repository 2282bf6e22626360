#!/usr/bin/env python3
"""An operator works on a volume while a thin copy has a dead node's seat.

Right: `status`, `node list` and `erase --status` name the dead node, a backup is whole, `fsck` agrees,
a move to the thin copy and `rebalance` are refused, and `node drain` ends only once no copy is thin.
"""

import json
import os

import rig
from fleet import Fleet
from rig import WORK, must, run, until


def case() -> tuple[bool, str]:
    fleet, old, repo = Fleet(5, "--thin-after 1"), os.urandom(1_000_000), f"--repo {WORK}/repo --key-file {WORK}/key"
    fleet.volume("v")
    for name in "kept", "erased":
        rig.save(f"m1/v/{name}", old)
    until("a healthy cluster", lambda: rig.serves("m1/v") and fleet.is_well())
    fleet.kill(3)
    until("the seat", lambda: 3 not in fleet.locate(1, "v")["replicas"])

    must(f"emberfs backup init {repo} && emberfs backup run {repo} m1/v")
    must(f"emberfs backup restore /v --into out {repo} && emberfs erase --yes --skip-backup m1/v/erased")
    (thin,) = set(fleet.locate(1, "v")["replicas"]) - {2}
    checks = {
        "list": json.loads(must("emberfs node list --json m1"))[2]["holds"] > 0,
        "move": "thin copy" in run(f"emberfs volume move m1/v --to {thin}")[1],
        "rebalance": "thin copies" in run("emberfs rebalance m1")[1],
        "status": "node 3's seat" in run("emberfs status m1")[1],
        "backup": rig.contents("out/kept") == old,
        "erase": "node 3 may hold it" in run("emberfs erase --status --skip-backup m1/v/erased")[1],
        "fsck": "copy is thin" in must("emberfs fsck m1/v"),
        "drain": "thin" not in must("emberfs node drain 3 m1 > /dev/null && emberfs fsck m1/v", limit=90).split(":", 1)[1],
    }
    wrong = [name for name, is_right in checks.items() if not is_right]
    return not wrong, f"wrong: {', '.join(wrong) or 'none'}"


rig.main(case, "etcd etcdctl nft")
