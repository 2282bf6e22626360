#!/usr/bin/env python3
"""SX4. A server with the target's load has one stall: 3,100 fsyncs and 200 short programs a second, beside 10,000 idle processes.

Right: from 15 s after the stall, both loads are carried in full, with no error and no wait of a second.
Control: no stall. The variant is the stall: freeze, reload, takeover or cut. FSYNCS and IDLE in the environment lower the load.
"""

import os
import time

import rig
from arrivals import Cluster, Load, total

VOLUMES, IDLE, FSYNCS, PROGRAMS = 32, int(os.environ.get("IDLE", 10000)), int(os.environ.get("FSYNCS", 3100)), 200
rig.LIMIT_S = 400


def cut(cluster, node):
    cluster.fault(f"cut {node}")
    time.sleep(4)
    cluster.fault(f"heal {node}")


def case():
    cluster = Cluster(VOLUMES)
    node, stall = {
        "freeze": (1, lambda: cluster.freeze(1, 2.5)),
        "reload": (1, lambda: cluster.begin_reload(1)),
        "takeover": (2, lambda: cluster.fault("kill 1")),
        "cut": (1, lambda: cut(cluster, 1)),
    }[rig.VARIANT]
    if rig.VARIANT == "reload":
        cluster.allow_reloads(1)
        rig.must(f"for v in {cluster.mount(1)}/v*; do emberfs volume move $v --to 1; done")
    top = cluster.mount(node)
    Load("fill", cluster.mount(1), VOLUMES, 3 * IDLE, 3)
    idle = Load("poll", top, VOLUMES, 3 * IDLE, 3)
    programs = Load("spawn", top, VOLUMES, PROGRAMS, 40)
    mail = Load("mail", top, VOLUMES, FSYNCS, 38)
    time.sleep(10)
    if not rig.CONTROL:
        stall()
    loads = [(FSYNCS, mail.seconds()), (PROGRAMS, programs.seconds())]
    rig.need(idle.process.poll() is None, "the idle processes have ended")
    rig.need(all(total(seconds[4:9]).longest_ms < 1000 for _, seconds in loads), "this machine cannot carry the load")
    late = [(rate, total(seconds[30:36])) for rate, seconds in loads]
    is_right = all(seen.done > 0.9 * 6 * rate and not seen.failed and seen.longest_ms < 1000 for rate, seen in late)
    return is_right, "; ".join(f"{seen.done // 6} of {rate} a second, within {seen.longest_ms} ms" for rate, seen in late)


rig.main(case, "cc")
