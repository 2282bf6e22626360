#!/usr/bin/env python3
"""`restore --overwrite` deletes a live file before it knows that it can make the hard link that is to replace it.

With `control` as a third argument, the backup has two separate files.
"""
import os
import sys

from operated import Etcd, Operated, check
from rig import must, run, save


def case():
    repo = "--repo repo --key-file key"
    must(f"emberfs backup init {repo}")
    cluster = Operated(Etcd())
    cluster.start(), cluster.wait_healthy()
    must("emberfs volume create m1/mail; mkdir m1/mail/ada m1/mail/bob")
    copy = "cp" if "control" in sys.argv[3:] else "ln"
    for n, (one, other) in enumerate([("ada", "bob"), ("bob", "ada")]):
        save(f"m1/mail/{one}/{n}", b"a message to both")
        must(f"{copy} m1/mail/{one}/{n} m1/mail/{other}/{n}")
    must(f"emberfs backup run m1/mail {repo}")
    # Bob gets a volume of his own.
    must("cd m1/mail; mv bob old; emberfs volume create bob; cp -a old/. bob; rm -r old; sync bob/*")
    run(f"emberfs backup restore /mail --into m1/mail --overwrite --keep-going {repo}", show=True)
    names = [f"m2/mail/{user}/{n}" for user in ("ada", "bob") for n in (0, 1)]
    return [f"the restore has deleted {name}" for name in names if not os.path.exists(name)]


check(case)
