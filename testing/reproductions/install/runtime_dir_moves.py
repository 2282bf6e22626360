#!/usr/bin/env python3
"""Node 1 has its runtime directory in /dev/shm, and a process there holds a lock. The service's unit is then upgraded.

  user     The nodes run as uid 900, with the capabilities that deploy.md lists. Node 1 is restarted.
  early    An empty directory appears at the new path in /run, as if a container had been given it. Node 1 is restarted.
  running  The same directory appears, and the node runs on.

Right: after a restart the former holder's next change gets EIO. A node that runs on still passes `doctor`.
In the control the unit has no EMBERFS_USE_RUN, and no directory appears.
"""

import rig
from rig import CONTROL, VARIANT, must

CAPABILITIES = "+sys_admin,+sys_ptrace,+dac_override"


def case() -> tuple[bool, str]:
    cluster, uid = rig.Enrolled(), 900 if VARIANT == "user" else 0
    ids = f"--reuid {uid} --regid {uid} --clear-groups"
    emberfs = f"setpriv {ids} --inh-caps {CAPABILITIES} --ambient-caps {CAPABILITIES} emberfs"
    for n in 1, 2, 3:
        cluster.enroll(n)
    must(f"mkdir m1 m2 m3 data1 data2 data3 && chown -R {uid}:{uid} m? data? cluster && chown {uid} .")
    must("mount -t tmpfs -o mode=755 run /run")

    def await_health() -> None:
        rig.until("a healthy cluster", lambda: not rig.run(f"{emberfs} status --cluster {cluster.mount(1)}")[0], 60)

    first, *_ = [rig.spawn(f"{emberfs} node --config {cluster.config(n)}", f"node{n}") for n in (1, 2, 3)]
    await_health()
    top = f"{cluster.mount(1)}/v"
    must(f"{emberfs} volume create --primary 2 --replicas 1,3 {top}")
    await_health()
    holder = rig.Process()
    holder.must(f"fcntl.lockf(held := os.open('{top}/lock', os.O_RDWR | os.O_CREAT), fcntl.LOCK_EX)")
    holder.must("os.write(held, b'x'), os.fsync(held)")
    if VARIANT != "running":
        first.terminate()
        first.wait(60)
    if VARIANT != "user" and not CONTROL:
        must(f"mkdir /run/$(basename $(findmnt -no SOURCE {cluster.mount(1)}))")
    if VARIANT == "running":
        code = rig.say(f"emberfs doctor --config {cluster.config(1)}")[0]
        return code == 0, f"doctor exits with {code}"
    rig.spawn(f"{emberfs} node --config {cluster.config(1)}", "node1", None if CONTROL else {"EMBERFS_USE_RUN": "1"})
    await_health()
    written = holder.ask(f"os.write(os.open('{top}/mail', os.O_WRONLY | os.O_CREAT), b'x')", 60)
    return written == "EIO", f"the former holder's write gives {written}"


rig.main(case, "etcd etcdctl setpriv")
