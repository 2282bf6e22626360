#!/usr/bin/env python3
"""Two processes append under the library, with no `fsync`, while another fills the disks. `backup run` follows.

Right (docs/backup.md): the backup holds every write that had returned. The control leaves the disks room.
"""

import os

import rig
from plant import REPO, Plant, say, schedule
from rig import must


def case():
    c = Plant(tail=schedule())
    for node in 1, 2, 3:
        must(f"mkdir {c.data(node)} && mount -t tmpfs -o size=256m small {c.data(node)}")
    c.up()
    writers = {node: rig.Process(rig.LIBRARY) for node in (1, 2)}
    written = dict.fromkeys(writers, 0)
    files = {n: it.must(f"os.open('{c.mount(n)}/{n}', os.O_WRONLY | os.O_CREAT)") for n, it in writers.items()}
    is_full = False
    for number in range(1 if rig.CONTROL else 100):
        fill = f"dd if=/dev/urandom of={c.mount(3)}/fill{number} bs=4M count=1 conv=fsync"
        is_full = "No space" in rig.run(fill)[1]
        for node, writer in writers.items():
            written[node] += sum(str(writer.ask(f"os.write({files[node]}, b'x')")) == "1" for _ in range(5))
        if is_full:
            break
    rig.need(is_full or rig.CONTROL, "the disks have not filled")
    code, _ = say(f"emberfs backup run {c.mount(3)}")
    for node in writers:
        say(f"emberfs backup restore /{node} --into out {REPO}")
    saved = {node: os.path.getsize(f"out/{node}") for node in writers if code == 0}
    return code != 0 or saved == written, f"exit code {code}; by node, {written} bytes written and {saved} saved"


rig.main(case, "etcd etcdctl")
