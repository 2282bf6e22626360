#!/usr/bin/env python3
"""After a restore of etcd, each of 40 concurrent `volume create` commands skipped its own run of numbers, until none were left."""
import subprocess
import time

from operated import Etcd, Operated, check
from rig import must, run, until

COUNT, NUMBERS = 40, 1 << 20


def case():
    etcd = Etcd()
    cluster = Operated(etcd, 4)
    cluster.start(), cluster.wait_healthy()
    must(f"{etcd.ctl} snapshot save map.db")
    cluster.stop(4)
    etcd.identity += " --initial-cluster-token new"
    etcd.restore("map.db")
    until("confirm-map", lambda: run("emberfs confirm-map m1 --without 4", 10)[0] == 0)
    until("the root volume", lambda: run("ls m1")[0] == 0)
    time.sleep(3)
    # A stall of the root volume lets every command begin before the first has noted its skip.
    replicas = f"{cluster.daemon(2)} {cluster.daemon(3)}"
    subprocess.Popen(f"kill -STOP {replicas}; sleep 1; kill -CONT {replicas}", shell=True)
    run(f"seq {COUNT} | xargs -P {COUNT} -I N emberfs volume create --primary 1 --replicas 2,3 m1/vN", 120)
    keys = must(f"{etcd.ctl} get --prefix /emberfs/mail/volume/ --keys-only").split()
    assert len(keys) > 1, "no volume was made"
    left = NUMBERS - max(int(key.rsplit("/", 1)[1]) for key in keys)
    return [f"only {left} volume numbers are left"] if left < NUMBERS // 10 else []


check(case)
