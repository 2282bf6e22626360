#!/usr/bin/env python3
"""The network has jumbo frames. One server's link begins to drop full-sized packets silently, as after a tunnel is put in its path.

`primary`: that server leads the volume. Right: its two sound replicas take over, and mail on other servers goes on (R7, R19).
`holder`: it holds no copy, but a file's write lease. Right: other servers can read that file after the lease's term.
Control: the link drops every packet.
"""

import time
from rig import CONTROL, LIBRARY, VARIANT, Process, main, run, until
from fleet import Fleet
from faults import Mail


def drop(c, n):
    rule = f"meta length gt {0 if CONTROL else 8950} drop"
    c.must(n, f"nft add rule ip f i {rule}")
    for other in set(c.nodes) - {n}:
        c.must(other, f"nft add rule ip f i ip saddr 10.9.0.{n} {rule}")


def primary(c):
    mail = Mail("m2/v", 10_000)
    time.sleep(1)
    drop(c, 1)
    began = time.monotonic()
    time.sleep(30)
    good, failed, _ = mail.end(began + 8)
    print(run("emberfs status --cluster m2")[1])
    return (
        good > 0 and not failed,
        f"from 8 to 30 s after the fault, {failed} deliveries on node 2 failed and {good} succeeded; node {c.locate(2, 'v')['primary']} leads",
    )


def holder(c):
    writer = Process(LIBRARY)
    fd = writer.must(f"os.open('{c.mount(4)}/v/box', os.O_CREAT | os.O_WRONLY | os.O_APPEND)")
    for _ in range(20):
        writer.must(f"os.write({fd}, b'x' * 100), os.fsync({fd})")
    drop(c, 4)
    writer.must(f"os.write({fd}, b'x' * 20000)")
    time.sleep(8)
    codes = [time.sleep(1) or run("cat m2/v/box", limit=10)[0] for _ in range(5)]
    return not any(codes), f"from 8 s after the fault on, {sum(map(bool, codes))} of 5 reads on node 2 failed"


def case():
    c = Fleet(4, start=False)
    for n in c.nodes:
        run(f"ip link set v{n} mtu 9000"), c.must(n, "ip link set eth0 mtu 9000 gso_max_segs 1")
    c.start(*c.nodes)
    until("a healthy cluster", c.is_well)
    c.volume("v")
    return holder(c) if VARIANT == "holder" else primary(c)


main(case, "etcd etcdctl nft nsenter")
