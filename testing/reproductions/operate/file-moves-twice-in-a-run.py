#!/usr/bin/env python3
"""Files keep moving between three volumes during one `backup run`, and some are in none of its backups. Control: `control` moves none."""
import os
import random
import shutil
import sys
import threading

from operated import Etcd, Operated, check
from rig import must, save

VOLUMES, FILES, RUNS = ["a", "b", "c"], 20, 60


def case():
    cluster = Operated(Etcd())
    cluster.start(), cluster.wait_healthy()
    must("emberfs volume create m1/a m1/b m1/c --primary 1 --replicas 2,3")
    places = {f"message{n}": random.choice(VOLUMES) for n in range(FILES)}
    for name, volume in places.items():
        save(f"m1/{volume}/{name}", b"mail")

    def move():
        while "control" not in sys.argv[3:]:
            name, to = random.choice(list(places)), random.choice(VOLUMES)
            if to != places[name]:
                save(f"m1/{to}/{name}", b"mail")
                os.remove(f"m1/{places[name]}/{name}")
                places[name] = to

    threading.Thread(target=move, daemon=True).start()
    for n in range(RUNS):
        repo = f"--repo repo{n} --key-file key{n}"
        must(f"emberfs backup init {repo} && emberfs backup run {repo} --recursive m1 && emberfs backup restore / --into out {repo}")
        missing = set(places) - {name for _, _, names in os.walk("out") for name in names}
        if missing:
            return [f"the restore of run {n} lacks {len(missing)} files that were written before it began"]
        shutil.rmtree("out")
    return []


check(case)
