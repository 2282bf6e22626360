#!/usr/bin/env python3
"""The node that takes a volume's backups restarts with a date that is 20 minutes late. Only that process sees the date.
As S3 does, the store refuses a request that was signed over 15 minutes from its own time.

Right (docs/backup.md): "One that is over 15 minutes behind leaves the backup to another copy", so `backup run` succeeds.
The control is a store that does not look at the date of a request.
"""

import calendar
import json
import time

import rig
import s3
from plant import Plant, schedule
from rig import PROJECT, WORK, must


def check_date(method, headers):
    signed = calendar.timegm(time.strptime(headers["x-amz-date"], "%Y%m%dT%H%M%SZ"))
    return (403, s3.error("RequestTimeTooSkewed")) if abs(signed - time.time()) > 900 and not rig.CONTROL else None


def case():
    store = s3.Store()
    store.screen = check_date
    must(f"emberfs backup init {store.repo}")
    cluster = Plant(tail=schedule(repo="s3://bucket", key=store.repo.split()[-1])).up()
    must(f"emberfs backup run {cluster.mount(1)}")
    node = json.loads(must(f"emberfs backup list --json {store.repo}"))[-1]["node"]
    must(f"cc -shared -fPIC -DSKEW=-1200 -o skew.so {PROJECT}/testing/reproductions/mail/skew.c")
    cluster.stop(node)
    rig.spawn(f"env LD_PRELOAD={WORK}/skew.so emberfs node --config {cluster.config(node)}", "late")
    rig.until("the copy", lambda: rig.run(f"emberfs ok-to-stop 1 {cluster.mount(1)}")[0] == 0, 60)
    codes = [rig.run(f"emberfs backup run {cluster.mount(1)}", show=True)[0] for _ in range(3)]
    return not any(codes), f"three runs exit with {codes}, although two copies have the right date"


rig.main(case, "etcd etcdctl cc")
