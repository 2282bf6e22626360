#!/usr/bin/env python3
"""Servers 1 and 2 are imaged. Later their `journal_mb` is changed four times, each with a reload.
Node 3 is down, and nodes 1 and 2 confirm a message. They are stopped in the ordinary way, and go back to their images. etcd is sound.

Right: the message is there, or the volume does not serve and `status` asks for `accept-loss`.
Control: `journal_mb` is changed three times.
"""

import images
import rig
from fleet import Fleet
from rig import CONTROL, must, until


def case():
    f = Fleet(3)
    images.take_images(f), images.start(f, 1, 2, 3)
    for size in (48, 64, 40, 32)[CONTROL:]:
        for n in 1, 2:
            must(f"sed -i 's/^journal_mb = .*/journal_mb = {size}/' {f.config(n)}")
            old = f.daemon(n)
            f.reload(n), until("a new daemon", lambda n=n, old=old: f.daemon(n) not in ([], old) and f.is_well())
    images.confirm_message(f), images.go_back(f)
    f.start(1, 2, 3)
    return images.judge(f)


rig.main(case, "etcd etcdctl nft nsenter")
