#!/usr/bin/env python3
"""No fault. A node runs as root with no capabilities but CAP_SYS_ADMIN and CAP_SYS_PTRACE.

Right: an ordinary user can write and read a file on its mount, or `doctor` refuses such a node.
The control adds CAP_DAC_READ_SEARCH. With VARIANT `library` the user's programs have the library.
"""
import os
import signal

import rig


def case():
    (cluster := rig.Dev()).volume("v")
    os.kill(cluster.pids(2)["supervisor"], signal.SIGTERM)
    rig.until("the node to stop", lambda: not cluster.pids(2))
    limited = "setpriv --inh-caps=-all --bounding-set=-all,+sys_admin,+sys_ptrace" + ",+dac_read_search" * rig.CONTROL
    code, said = rig.run(f"{limited} emberfs doctor --config {cluster.config(2)}")
    if code and "CAP_" in said:
        return not rig.CONTROL, "the node was refused"
    rig.spawn(f"{limited} emberfs node --config {cluster.config(2)}", "node2")
    rig.until("a healthy cluster", lambda: cluster.is_healthy(2, "--cluster"))
    top, env = f"{cluster.mount(2)}/v", rig.LIBRARY if rig.VARIANT == "library" else {}
    rig.save(f"{top}/old", b"mail")
    user = "setpriv --reuid 1000 --regid 1000 --clear-groups"
    results = [rig.run(f"{user} sh -c '{it}'", env=env) for it in (f"/bin/echo mail > {top}/new", f"grep mail {top}/old")]
    return results == [(0, ""), (0, "mail")], f"doctor gave {code}, healthy: {cluster.is_healthy(2)}, write and read: {results}"


rig.main(case)
