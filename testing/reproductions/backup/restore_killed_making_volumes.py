#!/usr/bin/env python3
"""The restore of a whole cluster is killed while it creates the volumes.

Right (runbook): "If it is interrupted, run it again with `--overwrite`, and it resumes." Three tries in 20 s are allowed.
The control kills it once all the volumes have been made.
"""

import os
import time

import rig
from plant import REPO, Plant, deliver, say, schedule, tree
from rig import must, run

NAMES = [f"mail/{n:x}" for n in range(16)]


def case():
    old = Plant(tail=schedule()).up()
    os.mkdir(f"{old.mount(1)}/mail"), old.volume(*NAMES)
    for name in NAMES:
        deliver(f"{old.mount(1)}/{name}/ada", 20)
    must(f"emberfs backup run -r {old.mount(1)}")
    wanted = tree(old.mount(1))
    old.kill(1, 2, 3), old.wipe(1, 2, 3)
    for kills in range(1, 6):
        c = Plant(tail=schedule()).up()
        top, last = c.mount(1), NAMES[-1 if rig.CONTROL else kills]
        line = f"emberfs backup restore / --into {top} {REPO}"
        restore = rig.spawn(line, "restore")
        while restore.poll() is None and not (
            os.path.exists(f"{top}/{last}/ada") if rig.CONTROL else c.locate(1, last + " --no-follow")["volume"]
        ):
            pass
        restore.kill(), restore.wait()
        for pause in 0, 10, 10:
            time.sleep(pause)
            code, text = run(f"{line} --overwrite")
            if not code:
                break
        if code or tree(top) != wanted:
            print(text.splitlines()[-1]), say(f"emberfs status --cluster {top}")
            return False, f"after kill {kills} the restore does not resume: exit code {code}"
        c.kill(1, 2, 3), c.wipe(1, 2, 3)
    return True, f"the restore resumed after each of {kills} kills"


rig.main(case, "etcd etcdctl")
