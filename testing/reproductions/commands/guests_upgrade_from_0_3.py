#!/usr/bin/env python3
"""Virtual machines are upgraded from release 0.3 under a mail load, whose processes change only the volume of their lock.

OLD_RELEASE names the programs of 0.3. Node 1 is reloaded with this release, and leads /a. There is no fault.
With VARIANT `held`, one process on node 2 keeps a flock in /b, and unrelated ones deliver to /a.
VARIANT `unasked` is the same, but the daemon is replaced without a look by `doctor`, as after a crash.
Right: `doctor` refuses the reload, or no call fails. The control's nodes trust their clocks.
"""

import os
import time

import rig
from fleet import Fleet

OLD = os.environ.get("OLD_RELEASE")


class OldFleet(Fleet):
    def install(self, node, release):
        super().install(node, release if node in self.nodes else OLD)


def case():
    rig.need(OLD, "set OLD_RELEASE")
    os.environ["PATH"] = f"{OLD}:{os.environ['PATH']}"
    fleet = OldFleet(edit=lambda node, text: text if rig.CONTROL else text.replace("pauses = true", "pauses = false"))
    fleet.install(1, fleet.new)
    code, said = rig.run(f"package1/emberfs doctor --config {fleet.config(1)}")
    if code and "FAIL  cluster" in said and rig.VARIANT != "unasked":
        return not rig.CONTROL, "the reload is refused"
    fleet.reload(1), fleet.healthy(1)
    rig.must("package1/emberfs volume move --to 1 m1/a")
    if rig.VARIANT in ("held", "unasked"):
        holder = rig.Process()
        holder.must("fcntl.flock(os.open('m2/b/lock', os.O_RDWR | os.O_CREAT), fcntl.LOCK_EX)")
        failed = sum(rig.run(f"dd if=/dev/zero of=m2/a/{n} bs=4k count=1 conv=fsync")[0] != 0 for n in range(20))
        return not failed, f"{failed} of 20 deliveries by processes without a lock failed"
    fleet.work(1, 2, 3)
    time.sleep(15)
    wrong, errors, figure = fleet.check(1, 2, 3)
    return not wrong and not errors, figure


rig.main(case, "etcd etcdctl")
