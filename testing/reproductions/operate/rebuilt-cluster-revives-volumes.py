#!/usr/bin/env python3
"""The restores of a cluster that was rebuilt from backups brought back volumes that it does not have.

The third argument says why the new cluster lacks /mail/03. With `pruned`, the old cluster had removed it, and `prune`
expires the old cluster's backups. With `earlier`, the cluster is restored as it was before the volume was made. With
`removed`, the new cluster removes it before its first backup. With `divided` too, each volume is restored by itself.
"""
import json
import sys

from operated import Etcd, Operated, check
from rig import must, run, save

REPO = "--repo repo --key-file key"


def replace_by_link():
    """The mailboxes move to another volume, and a link keeps the old paths working."""
    must("mkdir m1/new/03; mv m1/mail/03/inbox m1/new/03; emberfs volume remove --skip-backup m1/mail/03; rm -r m1/mail; ln -s new m1/mail")
    save("m1/mail/03/inbox", b"new")


def case():
    why, is_divided = sys.argv[3], "divided" in sys.argv[4:]
    must(f"emberfs backup init {REPO}")
    etcd = Etcd()
    cluster = Operated(etcd)
    cluster.start(), cluster.wait_healthy()
    must(f"emberfs volume create m1/new; emberfs backup run --recursive m1 {REPO}")
    before = max(json.loads(must(f"emberfs backup list --json {REPO}")), key=lambda it: it["id"])["id"]
    must("mkdir m1/mail; emberfs volume create m1/mail/03")
    save("m1/mail/03/inbox", b"old")
    must(f"emberfs backup run --recursive m1 {REPO}")
    if why == "pruned":
        replace_by_link()
        must(f"emberfs backup run --recursive m1 {REPO}")

    cluster.stop(), etcd.stop()
    must("rm -rf data? run? etcd")
    cluster = Operated(Etcd(), dir="second")
    cluster.start(), cluster.wait_healthy()
    at = f"--at {before}" if why == "earlier" else ""
    if is_divided:
        for path in ["/new", "/mail/03"] if why == "removed" else ["/new"]:
            must(f"mkdir -p $(dirname m1{path}); emberfs volume create m1{path}; emberfs backup restore {path} {at} --into m1{path} {REPO}")
    else:
        must(f"emberfs backup restore / {at} --into m1 {REPO}")
    if why == "removed":
        replace_by_link()
    else:
        must("mkdir -p m1/new/03; ln -sfn new m1/mail")
        save("m1/mail/03/inbox", b"new")
    must(f"emberfs backup run --recursive --take-over m1 {REPO}")
    # The second prune finds that the volumes below the root have lost their old backups.
    for _ in range(2 if why == "pruned" else 0):
        must(f"emberfs backup prune --keep-last 1 {REPO}")
    must(f"emberfs backup restore / --into out {REPO}", show=True)
    run("find out -ls", show=True)
    found = must("cat out/mail/03/inbox")
    return [f"/mail/03/inbox is restored as {found!r}, from a volume that the cluster does not have"] * (found != "new")


check(case)
