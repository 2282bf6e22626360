#!/usr/bin/env python3
"""One bit flips in a small file of one stopped node's data directory, and the node starts again.

member:    in `nodes.json`, node 2's number becomes 6.
unchecked: the same, in a file without a checksum, as release 0.4 writes it.
forgotten: in `nodes.json`, the number of node 5, which has been retired, becomes 1.
watermark: in `map-watermark.json`, the era 0 becomes 1. All three nodes were down, as after a power cut.
revision:  in that file, without a checksum, the revision gets a false digit.

Right: the damage stays on that disk. The map's nodes are as before, and the cluster becomes healthy by itself.
Control: the file is emptied instead.
"""

import json
import time
from pathlib import Path

from fleet import Fleet
from rig import CONTROL, VARIANT, eventually, main, must, need, run, serves, until

FLIPS = {
    "member": ("nodes.json", '"node":2', '"node":6', [3]),
    "unchecked": ("nodes.json", '"node":2', '"node":6', [3]),
    "forgotten": ("nodes.json", '"node":5', '"node":1', [3]),
    "watermark": ("map-watermark.json", '"era":0', '"era":1', [3, 1, 2]),
    "revision": ("map-watermark.json", '"revision":', '"revision":9', [3, 1, 2]),
}


def members():
    return {it["node"]: it["state"] for it in json.loads(must("emberfs node list --json m2"))}


def case():
    name, old, new, nodes = FLIPS[VARIANT]
    c = Fleet(5 if VARIANT == "forgotten" else 3)
    c.volume("v")
    if VARIANT == "forgotten":
        must("emberfs node drain 5 m2")
        c.stop(5)
        until("node 5 to be forgotten", lambda: run("emberfs node forget 5 m2")[0] == 0)
        until("node 3 to hear of it", lambda: "forgotten" in Path("data3/nodes.json").read_text().lower())
    before = members()
    c.kill(*nodes)
    path = Path("data3", name)
    text = path.read_text().rstrip() if VARIANT in ("unchecked", "revision") else path.read_text()
    need(text.count(old) == 1, f"unexpected contents: {text}")
    path.write_text("" if CONTROL else text.replace(old, new))
    c.start(*nodes)
    eventually(lambda: c.is_mounted(3) and serves("m3/v"), 20)
    time.sleep(5)
    works, is_well, after = eventually(lambda: serves("m1/v"), 10), eventually(c.is_well, 10), members()
    print(run("emberfs status --cluster m2")[1][:700])
    return works and is_well and after == before, f"node 1 can write: {works}; healthy: {is_well}; nodes: {after}"


main(case, "etcd etcdctl nft nsenter")
