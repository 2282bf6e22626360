#!/usr/bin/env python3
"""A container with a user namespace is bound as deploy.md says: the directory above the mount, id-mapped, with `rslave`.

Its user 5000 has mail in a private home. The node is stopped and started, and the user reads that mail and makes a file in a directory of mode 1777.
Right: the mail can be read, and the new file belongs to 5000. In the control the node is only reloaded.
"""

import ctypes
import os
import signal
import subprocess
from pathlib import Path

import rig

LIBC = ctypes.CDLL(None, use_errno=True)
OPEN_TREE, MOVE_MOUNT, MOUNT_SETATTR = 428, 429, 442
CLONE, RECURSIVE, EMPTY_PATH, ID_MAP, SLAVE, FROM_DESCRIPTOR = 1, 0x8000, 0x1000, 0x100000, 1 << 19, 4


def bind(source: str, target: str, pid: int) -> None:
    """What a runtime does for a volume with `idmap` and `rslave`."""
    tree = LIBC.syscall(OPEN_TREE, -100, source.encode(), CLONE | RECURSIVE)
    attributes = (ctypes.c_uint64 * 4)(ID_MAP, 0, SLAVE, os.open(f"/proc/{pid}/ns/user", os.O_RDONLY))
    rig.need(LIBC.syscall(MOUNT_SETATTR, tree, b"", EMPTY_PATH | RECURSIVE, attributes, 32) == 0, "no id map")
    rig.need(LIBC.unshare(0x20000) == 0, "no mount namespace")
    rig.must(f"mount --make-rslave / && umount -l {rig.WORK}/dev/mnt/[23] {source}")
    rig.need(LIBC.syscall(MOVE_MOUNT, tree, b"", -100, target.encode(), FROM_DESCRIPTOR) == 0, "no bind")
    Path("bound").touch()
    signal.pause()


def case() -> tuple[bool, str]:
    above, inside = f"{rig.WORK}/above", f"{rig.WORK}/inside"
    rig.must(f"mkdir {above} {inside} && mount -t tmpfs -o mode=755 above {above} && mount --make-shared {above}")
    cluster = rig.Dev("--idmapped-mounts")
    cluster.volume("v", primary=2, replicas="1,3")
    far, config = cluster.mount(2) + "/v", cluster.config(1)
    rig.must(f"install -d -o 5000 -g 5000 -m 700 {far}/ada && echo mail >{far}/ada/1 && mkdir {above}/emberfs")

    def restart(edit: bool = False) -> None:
        os.kill(cluster.pids(1)["supervisor"], signal.SIGTERM)
        rig.until("the node to stop", lambda: not cluster.pids(1))
        if edit:
            rig.must(f"""sed -i 's|^mount = .*|mount = "{above}/emberfs"|; /^restart = /d' {config}""")
        rig.spawn(f"emberfs node --config {config}", "node1")
        rig.until("the node", lambda: rig.run(f"emberfs status --cluster {above}/emberfs && ls {above}/emberfs/v")[0] == 0)

    restart(edit=True)
    users = subprocess.Popen(["unshare", "-U", "sh", "-c", "echo; exec sleep 999"], stdout=subprocess.PIPE)
    users.stdout.readline()
    for kind in "uid", "gid":
        Path(f"/proc/{users.pid}/{kind}_map").write_text("0 100000 65536")
    mounts = rig.fork(bind, above, inside, users.pid)
    rig.until("the container", lambda: os.path.exists("bound"), 10)

    def work(name: str) -> tuple[str, int]:
        enter = f"nsenter -m -t {mounts} nsenter -U -t {users.pid} -S 5000 -G 5000"
        said = rig.run(f"{enter} sh -c 'cd {inside}/emberfs/v; touch {name}; cat ada/1'")[1]
        return said, os.path.exists(f"{far}/{name}") and os.stat(f"{far}/{name}").st_uid

    rig.need((before := work("before")) == ("mail", 5000), f"the container did not work at first: {before}")
    if rig.CONTROL:
        os.kill(old := cluster.pids(1)["daemon"], signal.SIGTERM)
        rig.until("a new daemon", lambda: cluster.pids(1).get("daemon", old) != old)
    else:
        restart()
    after = work("after")
    print(rig.run(f"emberfs doctor --config {config} | grep -iE 'contain|bind|map'")[1])
    return after == before, f"the user read {after[0]!r}, and its new file belongs to {after[1]}"


rig.main(case, "nsenter")
