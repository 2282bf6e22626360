#!/usr/bin/env python3
"""One byte of a table in node 3's index is damaged. A process on node 3 holds a lock in a volume that node 1 leads.

The daemon stops in good order to mend the index. Right: as after a reload, the process still has its lock and can write.
The control reloads the node, and damages nothing.
"""

import glob
import os
import time

import rig
import servers
from rig import run


def case():
    c = servers.Servers()
    rig.need(c.start(1, 2, 3), "the nodes did not start")
    c.volume("v")
    for k in range(300):
        rig.save(f"{c.mount(1)}/v/{k}", os.urandom(400))
    holder, rival = rig.Process(), rig.Process()
    fd = holder.must(f"os.open('{c.mount(3)}/v/0', os.O_RDWR)")
    holder.must(f"fcntl.lockf({fd}, fcntl.LOCK_EX)")
    time.sleep(5)

    daemon = c.daemon(3)
    if rig.CONTROL:
        os.kill(daemon, 15)
    else:
        table = max(glob.glob(c.data(3) + "/store/index/*.sst"), key=os.path.getsize)
        file, middle = os.open(table, os.O_RDWR), os.path.getsize(table) // 2
        os.pwrite(file, bytes([os.pread(file, 1, middle)[0] ^ 1]), middle)
    rig.eventually(lambda: rig.contents("pid3").strip() not in (b"", b"%d" % daemon), 40)  # The scrub finds the damage.
    rig.until("a sound copy", lambda: time.sleep(1) or not run(f"emberfs fsck {c.mount(1)}/v")[0] and c.is_healthy(3))
    time.sleep(4)
    taken = rival.ask(f"fcntl.lockf(os.open('{c.mount(2)}/v/0', os.O_RDWR), fcntl.LOCK_EX | fcntl.LOCK_NB)")
    written = holder.ask(f"os.write({fd}, b'x')")
    return (
        taken == "EAGAIN" and written == 1,
        f"another machine's lock gives {taken or 'success'}, and the holder's write gives {written}",
    )


rig.main(case, "etcd etcdctl")
