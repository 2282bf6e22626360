#!/usr/bin/env python3
"""A sound node is reported as unmounted if its line in the mount table is over 2,048 bytes. `control` has a shorter path.

With `moved` or `covered`, no path at the mount point leads to the mount, and nothing is reported."""
import os
import re
import sys

from operated import Etcd, Operated, check
from rig import must, run, until


def case():
    cluster, words = Operated(Etcd()), sys.argv[3:]
    point = os.getcwd() + ("/" + "x" * 200) * (1 if words else 11)
    text = re.sub(r"(?m)^mount = .*", f'mount = "{point}"', open(cluster.config(2)).read())
    open(cluster.config(2), "w").write(text)
    cluster.start()
    until("the mount", lambda: run(f"mountpoint {point} && touch {point}/file && ls m1/file")[0] == 0)
    is_hidden = "moved" in words or "covered" in words
    if is_hidden:
        must(f"mkdir other; mount --move {point} other" if "moved" in words else f"mount -t tmpfs cover {point}")
    alarms = "unmounted" in run(f"emberfs doctor --config {cluster.config(2)}")[1]
    return [f"doctor {'fails a sound node' if alarms else 'sees nothing'}"] * (alarms != is_hidden)


check(case)
