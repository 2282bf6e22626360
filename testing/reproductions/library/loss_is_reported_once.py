#!/usr/bin/env python3
"""Two jobs under the library each write a file and exit. Their node is cut off just before, so both writes are lost.

Right: after the node is back, whatever is to confirm the second job's write fails, since that write is missing.
  syncfs  each job runs `emberfs exec sync -f`, as the manual advises before deleting originals (the default)
  held    the same, but the second job calls `syncfs` on a descriptor that it has had open since before its write
  fsync   both append to one file. The first lives on, and gets EIO from a `write`. Then `sync FILE` makes the first fsync.
In the control the first job makes no call after the loss.
"""

import time

import rig


def case():
    how = rig.VARIANT or "syncfs"
    cluster = rig.Dev("--clock-runs-through-pauses=true")
    cluster.volume("v")
    here, there = cluster.mount(1) + "/v", cluster.mount(2) + "/v"
    names = ["b", "b"] if how == "fsync" else ["a", "b"]
    jobs, holder = [rig.Process(rig.LIBRARY) for _ in names], rig.Process(rig.LIBRARY)
    held = holder.must(f"os.open('{here}', os.O_RDONLY)")
    fds = [
        job.must(f"os.open('{here}/{name}', os.O_WRONLY | os.O_APPEND | os.O_CREAT, 0o644)")
        for job, name in zip(jobs, names, strict=False)
    ]
    time.sleep(5)  # A new volume's writes wait for their commit at first.
    for job, fd in zip(jobs, fds, strict=False):
        job.must(f"[os.write({fd}, b'.'), os.fsync({fd})]")
    cluster.fault("cut 1")
    for job, fd, text in zip(jobs, fds, ("first", "second"), strict=False):
        job.must(f"os.write({fd}, b'{text}')")
    for job in jobs[1:] if how == "fsync" else jobs:
        # An exit with 0 would ask the node. With any other status the job ends without having been told.
        job.begin("sys.exit(1)")
        rig.need(job.child.wait(10) == 1, "a job did not end as it was told to")
    rig.until("a takeover", lambda: rig.serves(there))
    cluster.fault("heal 1")
    rig.until("a healthy cluster", lambda: cluster.is_healthy(1, "--cluster") and rig.serves(here))
    if not rig.CONTROL:
        print(
            "the first job:",
            jobs[0].ask(f"os.write({fds[0]}, b'more')")
            if how == "fsync"
            else rig.run(f"emberfs exec sync -f {here}/a"),
        )
    if how == "held":
        succeeded = holder.ask(f"__import__('ctypes').CDLL(None).syncfs({held})") == 0
    else:
        succeeded = rig.run(f"emberfs exec sync {'-f' * (how == 'syncfs')} {here}/b")[0] == 0
    data = rig.contents(f"{there}/b")
    return (
        not succeeded or b"second" in data,
        f"the second job's sync {'succeeded' if succeeded else 'failed'}, and its file holds {data}",
    )


rig.main(case)
