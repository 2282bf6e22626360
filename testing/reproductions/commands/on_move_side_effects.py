#!/usr/bin/env python3
"""What the record of the last `on_move` command must not disturb.

inodes: /dev/shm runs out of inodes while the nodes run. Node 1 then stops, and node 2 or 3 gains its volume.
        Right (mail.md): "The node runs this command when it becomes ... a volume's primary." The control leaves /dev/shm alone.
helper: the command starts a helper, which inherits its standard input, and ends after 2 s. The node is reloaded meanwhile.
        Right: the new daemon's first command runs once the old one has ended, and the helper lives. The control does not reload then, but later.
"""

import os
import time

import rig
from rig import CONTROL, WORK, must

HOOKS = {
    "inodes": f"#!/bin/sh\necho $EMBERFS_EVENT $EMBERFS_PRIMARY >>{WORK}/hooks\n",
    "helper": f"""#!/usr/bin/env python3
import os, subprocess, time
if not os.path.exists("{WORK}/helper"):
    open("{WORK}/helper", "w").write(str(subprocess.Popen(["sleep", "600"], start_new_session=True).pid))
    time.sleep(2)
print(os.getppid(), file=open("{WORK}/hooks", "a"))
""",
}


def case() -> tuple[bool, str]:
    variant, c = rig.VARIANT or "inodes", rig.Enrolled()
    open("hook", "w").write(HOOKS[variant])
    must("chmod +x hook && touch hooks")
    for n in 1, 2, 3:
        c.enroll(n)
        if variant == "inodes" or n == 1:
            c.config(n).write_text(c.config(n).read_text().replace("on_move = []", f'on_move = ["{WORK}/hook"]'))
    nodes = {n: rig.spawn(f"emberfs node --config {c.config(n)}", f"node{n}") for n in (1, 2, 3)}
    if variant == "helper":
        rig.until("the first command", lambda: rig.contents("helper"))
        CONTROL and time.sleep(4)
        old = rig.contents("pid1").strip()
        must(f"pkill -TERM --parent {nodes[1].pid}")  # The unit's ExecReload.
        rig.until("a new daemon", lambda: (rig.contents("pid1") or old).strip() != old)
        rig.until("its first command", lambda: rig.contents("pid1").strip() in rig.contents("hooks").split(), 50)
        time.sleep(1)
        lives = b") Z" not in (rig.contents(f"/proc/{int(rig.contents('helper'))}/stat") or b") Z")
        return lives, f"the helper {'lives' if lives else 'was killed'}"
    rig.until("a healthy cluster", lambda: c.is_healthy(1, "--cluster") and rig.contents("hooks"))
    c.volume("v")
    time.sleep(1)
    if not CONTROL:
        free = os.statvfs("/dev/shm")
        must(f"mount -o remount,nr_inodes={free.f_files - free.f_ffree + 50} /dev/shm")  # This case's own tmpfs.
        rig.run("for i in $(seq 100); do touch /dev/shm/other$i; done")
    open("hooks", "w").close()
    must(f"kill -STOP {nodes[1].pid} {int(rig.contents('pid1'))}")
    rig.until("a takeover", lambda: rig.serves(f"{c.mount(2)}/v"))
    has_run = rig.eventually(lambda: b"gained" in rig.contents("hooks"), 20)
    return has_run, f"after the takeover `on_move` ran with `gained`: {has_run}"


rig.main(case, "etcd etcdctl pkill")
