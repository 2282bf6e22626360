#!/usr/bin/env python3
"""The store differs from Amazon's in a well-known way.

  quoted:  it gives 412 for every `If-Match` with quotes, as some releases of Ceph's gateway do.
  refused: it gives 501 for every conditional write, as Backblaze B2 does.
  bulk:    it refuses `DeleteObjects`, as Google's and Alibaba's do. Its `DELETE` works.

Right: backups and pruning work, or the command that fails names the variable that is the cure. The control sets that variable.
"""

import os
import time

import rig
import s3
from plant import deliver
from rig import run

CURE = ("AWS_DISABLE_BULK_DELETE", "true") if rig.VARIANT == "bulk" else ("AWS_CONDITIONAL_PUT", "disabled")


def refuse(method, headers):
    if rig.VARIANT == "quoted":
        return (412, s3.error("PreconditionFailed")) if method == "PUT" and '"' in headers.get("If-Match", "") else None
    is_conditional = method == "PUT" and ("If-Match" in headers or "If-None-Match" in headers)
    return (501, s3.error("NotImplemented")) if (method == "POST" if rig.VARIANT == "bulk" else is_conditional) else None


def case():
    store, cluster = s3.Store(), rig.Dev()
    store.screen = refuse
    if rig.CONTROL:
        os.environ.update([CURE])
    deliver(cluster.mount(1), 5)
    began = time.monotonic()
    for command in "init", f"run {cluster.mount(1)}", f"run {cluster.mount(1)}", "prune --keep-last 1":
        code, said = run(f"emberfs backup {command} {store.repo}", limit=150, show=True)
        if code:
            took, names_it = time.monotonic() - began, CURE[0] in said
            return names_it, f"`backup {command.split()[0]}` fails after {took:.0f} s, and {'names' if names_it else 'does not name'} {CURE[0]}"
    left, locks = [sum(key.startswith(kind) for key in store.objects) for kind in ("manifests/", "locks/")]
    return left == 1, f"every command exits with 0, and `--keep-last 1` leaves {left} backups and {locks} locks"


rig.main(case)
