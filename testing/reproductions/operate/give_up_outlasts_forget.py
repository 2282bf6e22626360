#!/usr/bin/env python3
"""OT3c. `give-up --rack` reads the entry of node 3, which is off, and waits for it. Meanwhile `node forget 3` runs to its end.

Both commands wait equally long for the node, so the first is paused until the second has ended.
Right: node 3 stays forgotten. The control lets the first command end before the second begins.
"""

import signal
import subprocess
import time

from fleet import Fleet
from rig import CONTROL, main, must, need_hit


def case() -> tuple[bool, str]:
    fleet = Fleet(5)
    must("emberfs volume move m1 --to 4 && emberfs node drain 3 m1 && emberfs node drain --undo 3 m1")
    fleet.wait_healthy()
    fleet.cut(3), fleet.kill(3)
    time.sleep(2)

    first = subprocess.Popen(["emberfs", "give-up", "--rack", "r3", "m1"], stderr=subprocess.PIPE, text=True)
    first.wait() if CONTROL else time.sleep(0.5)
    first.send_signal(signal.SIGSTOP)
    is_early = not fleet.list_nodes()[3].get("is_given_up")
    must("emberfs node forget 3 m2")
    first.send_signal(signal.SIGCONT)
    complaint = first.communicate(timeout=70)[1].strip()

    state = fleet.list_nodes()[3]["state"]
    need_hit(CONTROL or is_early or state != "forgotten", "the first command had written before its pause")
    return state == "forgotten", f"node 3 is {state}; give-up exited with {first.returncode}: {complaint}"


main(case, "etcd etcdctl nft nsenter")
