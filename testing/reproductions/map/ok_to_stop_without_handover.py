#!/usr/bin/env python3
"""Node 1 leads a volume, and has been cut off from etcd for so long that `status --cluster` says so. The operator asks `ok-to-stop 1`.
With VARIANT `early` the node has only just been cut off.

Right: it refuses, or else the node hands over as it stops. The control leaves the node its way to etcd.
"""

import time

import rig
from fleet import Fleet


def case():
    f = Fleet()
    f.volume("v")
    if not rig.CONTROL:
        f.cut(1, 100)
    if not rig.CONTROL and rig.VARIANT != "early":
        rig.until("the report", lambda: "map does not answer" in f.run(3, "emberfs status --cluster m3")[1])
    if f.run(3, "emberfs ok-to-stop 1 m3", show=True)[0]:
        return not rig.CONTROL, "ok-to-stop refuses"
    end, calls = time.time() + 8, []

    def write(node, i, env):
        p = rig.Process(env)
        fd = p.must(f"os.open('{f.mount(node)}/v/{node}-{i}', os.O_RDWR | os.O_CREAT)")
        steps = f"fcntl.flock({fd}, fcntl.LOCK_EX)", f"os.write({fd}, b'x')", f"os.fsync({fd})", f"fcntl.flock({fd}, fcntl.LOCK_UN)"
        while time.time() < end:
            for step in steps:
                began = time.time()
                calls.append((p.ask(step), time.time() - began))
            time.sleep(0.02)

    writers = [rig.background(write, n, i, env) for n in (2, 3) for i, env in enumerate([rig.LIBRARY, None] * 2)]
    time.sleep(1.5), f.stop(1)
    for writer in writers:
        writer.join()
    has_handed_over = any("now the primary volume=1" in it and "planned=true" in it for n in (2, 3) for it in f.log(n).splitlines())
    errors = sum(rig.failed(answer) for answer, _ in calls)
    figure = f"handed over: {has_handed_over}; {errors} calls failed; the longest took {max(it for _, it in calls):.1f} s"
    return has_handed_over and not errors, figure


rig.main(case, "etcd etcdctl nft nsenter")
