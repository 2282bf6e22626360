#!/usr/bin/env python3
"""A node is enrolled at a running node's address. Then etcd is filled, and volumes are created, changed and removed.

Right: each command fails, and has changed nothing. But `create --resume` of a volume that exists succeeds.
"""

import os

from fleet import URL, Fleet
from rig import main, run, serves, until


def case():
    os.environ["ETCD_QUOTA_BACKEND_BYTES"] = "4000000"
    c = Fleet(3)
    c.volume("v")
    address = run("emberfs node list m1")[1].split()[-1]
    faults = [] if "is running at" in run(f"emberfs enroll 4 --dir cluster --address {address}")[1] else ["enroll"]
    until(
        "a full etcd", lambda: "space exceeded" in run(f"yes | head -c 500000 | etcdctl --endpoints {URL} put pad")[1]
    )
    for words in "create m1/new", "set-top m1 --mode 700", "remove m1/v":
        if "refuses writes" not in run(f"emberfs volume {words}", limit=30, show=True)[1]:
            faults.append(words)
    if run("emberfs volume create --resume m1/v", limit=30, show=True)[0]:
        return False, "the creation of a volume that exists cannot be resumed"
    is_unchanged = not os.path.exists("m1/new") and serves("m1/v")
    return is_unchanged and not faults, f"not refused: {faults}; nothing has changed: {is_unchanged}"


main(case, "etcd etcdctl nft nsenter")
