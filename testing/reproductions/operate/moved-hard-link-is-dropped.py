#!/usr/bin/env python3
"""A restore drops a message that was moved between volumes, if its file has another link in the source.

With `control` as a third argument, the two mailboxes have separate files.
"""
import sys

from operated import Etcd, Operated, check
from rig import must, save


def case():
    repo = "--repo repo --key-file key"
    must(f"emberfs backup init {repo}")
    cluster = Operated(Etcd())
    cluster.start(), cluster.wait_healthy()
    must("emberfs volume create m1/a m1/b; mkdir m1/a/ada m1/a/bob m1/b/bob")
    save("m1/a/ada/message", b"to both")
    must(("cp" if "control" in sys.argv[3:] else "ln") + " m1/a/ada/message m1/a/bob/for-bob")
    must(f"emberfs backup run --recursive m1 {repo}")
    must(f"sleep 1; mv m1/a/bob/for-bob m1/b/bob; emberfs backup run m1/a {repo}")
    must(f"emberfs backup restore / --into out {repo}", show=True)
    return [] if must("find out -name for-bob") else ["Bob's message is nowhere in the restore"]


check(case)
