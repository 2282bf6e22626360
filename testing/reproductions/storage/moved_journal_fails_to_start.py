#!/usr/bin/env python3
"""All three nodes are stopped. Each journal is moved along to a new, small disk (`log_dir`), as configuration.md allows, and `journal_mb`
is raised beyond what that disk can hold. The nodes refuse to start, the size is put back, and they are started again.

Right: the volume serves again, since no journal has lost anything. Control: `journal_mb` stays.
"""

import re

import rig
from fleet import Fleet
from rig import CONTROL, WORK, must, run


def case() -> tuple[bool, str]:
    f = Fleet(3)
    f.volume("v"), rig.save("m1/v/mail", b"mail"), f.stop(1, 2, 3)
    for n in f.nodes:
        must(f"mkdir log{n} && mount -t tmpfs -o size=80m,mode=700 disk log{n} && cp -a data{n}/identity*.toml log{n} && mv data{n}/log/* log{n}")
        text = re.sub(r"(?m)^journal_mb = .*", f"journal_mb = {32 if CONTROL else 64}", f.config(n).read_text())
        f.config(n).write_text(f'log_dir = "{WORK}/log{n}"\n{text}')
    f.start(1, 2, 3)
    if not CONTROL:
        rig.until("the starts to fail", lambda: not any(map(f.is_up, f.nodes)))
        must("sed -i 's/^journal_mb = .*/journal_mb = 32/' cluster/node/*/config.toml"), f.start(1, 2, 3)
    serves = rig.eventually(lambda: f.is_mounted(1) and rig.contents("m1/v/mail") == b"mail", 40)
    print(run("grep -v 'EIO' node1.log | grep -E 'WARN|ERROR|^emberfs' | tail -4")[1], run("emberfs status m1 | head -3")[1], sep="\n")
    return serves, f"the volume serves: {serves}"


rig.main(case, "etcd etcdctl nft nsenter")
