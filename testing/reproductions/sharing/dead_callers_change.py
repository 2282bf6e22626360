#!/usr/bin/env python3
"""A killed process's last change lands on top of what its own machine does next with the same file.

Two processes use the library on node 4. The first begins a change that is delayed, and is killed and reaped.
The second then looks at the file, finds it unchanged, and relies on that.
unlink, rename: the change removes or replaces the file. The second process writes to it, syncs it, and sees one link.
truncate: the change empties the file. The second process gives the file a new name, syncs, and sees its full size.
append: the change is an append. The second process appends and syncs, and the dead process's bytes come after its own.
The delay of the first two is a pause of node 5 for a second. That node has only listed the directory.
For the other two, node 4's messages are dropped for 0.3 s.
Right: the dead process's change is either seen by the second process, or never made.
Control: nothing delays the change.
"""

import contextlib
import os
import signal
import subprocess
import time

from rig import CONTROL, LIBRARY, VARIANT, Dev, Process, contents, failed, main, need, save

WRITE = "os.pwrite(file, b'new', 0), os.fsync(file), os.fstat(file).st_nlink == 1"
PUBLISH = "os.rename(path, path + '2'), os.fsync(file), os.stat(path + '2').st_size == 3"
VARIANTS = {
    "unlink": ("os.unlink(path)", WRITE, "file", [b"new"]),
    "rename": ("os.rename(path + '.tmp', path)", WRITE, "file", [b"new"]),
    "truncate": ("os.ftruncate(file, 0)", PUBLISH, "file2", [b"old"]),
    "append": (
        "os.write(file, b' dead')",
        "os.write(file, b' new'), os.fsync(file), True",
        "file",
        [b"old new", b"old dead new"],
    ),
}


def case():
    variant = VARIANT or "unlink"
    change, next_steps, name, right = VARIANTS[variant]
    cluster = Dev("--nodes 5")
    cluster.volume("v")
    wrong, judged, bystander = [], 0, cluster.pids(5)["daemon"]
    for number in range(5):
        near, far = f"{cluster.mount(1)}/v/{number}", f"{cluster.mount(4)}/v/{number}"
        os.mkdir(near), save(f"{near}/file", b"old"), save(f"{near}/file.tmp", b"tmp")
        first, second = Process(LIBRARY), Process(LIBRARY)
        for process in first, second:
            process.must(
                f"(path := '{far}/file', file := os.open(path, os.O_RDWR | {os.O_APPEND * (variant == 'append')}))"
            )
        time.sleep(1.2)
        if next_steps == WRITE:
            os.listdir(f"{cluster.mount(5)}/v/{number}")
        if not CONTROL:
            os.kill(bystander, signal.SIGSTOP) if next_steps == WRITE else cluster.fault("cut 4 --one-way out")
        first.ask(change, 0.3)
        first.child.kill()
        # An exit that waits for its change must not stretch the short cut into an outage.
        with contextlib.suppress(subprocess.TimeoutExpired):
            first.child.wait(0.3)
        cluster.fault("heal 4")
        first.child.wait()
        seen = second.ask(next_steps, 0.7)
        os.kill(bystander, signal.SIGCONT)
        seen = second.answer() if seen == "waiting" else seen
        time.sleep(1.5)
        left = contents(f"{near}/{name}")
        print(f"the second process got {seen}, and the file now has {left}")
        judged += not failed(seen)
        if not failed(seen) and seen[-1] and left not in right:
            wrong.append(left)
        second.child.kill()
    need(judged, "the second process got only errors")
    return (
        not wrong,
        f"in {len(wrong)} of {judged} rounds the dead process's change came last: the file has {set(wrong) or right[0]}",
    )


main(case)
