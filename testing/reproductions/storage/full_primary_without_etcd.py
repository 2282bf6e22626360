#!/usr/bin/env python3
"""While etcd is down, one full disk fails every write to the volumes that its node leads, on all servers.

Node 1 leads a volume, and node 2 delivers a small message to it ten times a second. etcd is stopped. Another program then fills
node 1's disk for 15 s. The two other copies have room throughout.

Right: no delivery fails. One full disk is not seen by programs, and only takeovers and moves wait for etcd.
Control: etcd stays up.
"""

import collections
import errno
import time

import rig
from faults import Mail
from fleet import Fleet


def case():
    for n in 1, 2, 3:
        rig.must(f"mkdir data{n} && mount -t tmpfs -o size=400m,mode=755 disk data{n}")
    fleet = Fleet(3)
    fleet.volume("mail")
    mail = Mail(f"{fleet.mount(2)}/mail")
    rig.CONTROL or fleet.stop_etcd()
    time.sleep(3)
    began = time.monotonic()
    while time.monotonic() < began + 15:
        rig.run("cat /dev/zero >>data1/filler"), time.sleep(0.3)
    good, failed, longest = mail.end(began)
    print(rig.run(f"emberfs status {fleet.mount(1)} | head -12; df -h data?")[1])
    errors = collections.Counter(errno.errorcode[it[2]] for it in mail.results if it[2])
    return not failed, f"{failed} of {good + failed} deliveries failed {dict(errors)}, and the longest took {longest} s"


rig.main(case, "etcd etcdctl nft")
