#!/usr/bin/env python3
"""Node 1 is cut off, and a write there is lost. Processes without the library call `sync` or `syncfs`.

Except in `plain`, node 1's mount is a `fuseblk`, for which every kernel passes those calls on as Linux 7.4 does.

  plain    A running process with the library has written. Right: another's `syncfs` fails, or the write survives.
  cut      The same.
  bare     The writer has no library. Right: its write fails, or survives.
  sync     After the loss somebody calls `sync`, which cannot report it. Right: the next `syncfs` fails, and only that.
  remount  The same with a remount, which makes the same request, and does not write out every disk of the machine.
  named    Three files have each lost a write. Right: each file's first `syncfs` fails, with the library or without,
           and a later one succeeds.

The control has no cut, and every call must then succeed.
"""

import os
import signal
import threading
import time

import rig

SYNCFS = "__import__('ctypes').CDLL(None).syncfs({})"
# A stuck `fuseblk` mount holds up every `sync` on the machine, so its connection is aborted after this long.
MOUNT_LIMIT_S = 60


def remount_as_fuseblk(cluster: rig.Dev) -> None:
    os.kill(cluster.pids(1)["supervisor"], signal.SIGTERM)
    rig.until("the node to stop", lambda: not cluster.pids(1))
    # A loop device that is detached while it is open clears itself at its last close.
    device = rig.must("truncate -s 4096 disk && losetup --find --show disk")
    os.open(device, os.O_RDONLY)
    rig.must(f"losetup --detach {device} && mkdir connections && mount -t fusectl none connections")
    rig.spawn(f"emberfs node --config {cluster.config(1)}", "node1", {"EMBERFS_TEST_BLOCK_DEVICE": device})
    number = os.major(os.stat(device).st_rdev) << 20 | os.minor(os.stat(device).st_rdev)
    watchdog = threading.Timer(MOUNT_LIMIT_S, rig.run, [f"echo 1 >connections/{number}/abort"])
    watchdog.daemon = True
    watchdog.start()
    rig.until("a healthy cluster", lambda: cluster.is_healthy(1, "--cluster"))
    rig.need("fuseblk" in rig.must(f"findmnt -no FSTYPE {cluster.mount(1)}"), "the mount is no fuseblk")


def start_writer(path: str) -> rig.Process:
    writer = rig.Process({} if rig.VARIANT == "bare" else rig.LIBRARY)
    writer.must(f"(fd := os.open('{path}', os.O_WRONLY | os.O_CREAT))")
    return writer


def sync_after_the_loss(near: str, names: list[str]) -> tuple[bool, str]:
    def fails(line: str) -> bool:
        return rig.run(line)[0] != 0

    if rig.VARIANT == "named":
        lines = [f"{prefix}sync -f {near}/{name}" for prefix, name in zip(("", "", "emberfs exec "), names, strict=True)]
        expected = [not rig.CONTROL] * len(lines) + [False] * len(lines)
        got = [fails(line) for line in lines * 2]
    else:
        rig.must("sync" if rig.VARIANT == "sync" else f"mount -i -o remount {os.path.dirname(near)}", limit=30)
        expected, got = [not rig.CONTROL, False], [fails(f"sync -f {near}") for _ in range(2)]
    return got == expected, f"these failed: {got}, where {expected} is right"


def case() -> tuple[bool, str]:
    cluster = rig.Dev()
    if rig.VARIANT != "plain":
        remount_as_fuseblk(cluster)
    cluster.volume("v")
    near, far = (f"{cluster.mount(node)}/v" for node in (1, 2))
    names = ["a", "b", "c"] if rig.VARIANT == "named" else ["a"]
    writers, syncer = [start_writer(f"{near}/{name}") for name in names], rig.Process()
    top = syncer.must(f"os.open('{near}', os.O_RDONLY)")
    time.sleep(5)  # A new volume's writes wait for their commit at first.
    for writer in writers:
        writer.must("os.pwrite(fd, b'old', 0), os.fsync(fd)")
    if not rig.CONTROL:
        cluster.fault("cut 1")
    said = [writer.ask("os.pwrite(fd, b'new', 0)") for writer in writers]
    rig.need(rig.VARIANT == "bare" or said == [3] * len(names), f"the writes gave {said}")

    if rig.VARIANT in ("sync", "remount", "named"):
        rig.until("a takeover", lambda: rig.serves(far))
        for process in *writers, syncer:
            process.child.kill()
            process.child.wait()
        cluster.fault("heal 1")
        rig.until("a healthy cluster", lambda: cluster.is_healthy(1, "--cluster") and rig.serves(near))
        rig.need(rig.CONTROL or rig.contents(f"{far}/a") == b"old", "the write has survived")
        return sync_after_the_loss(near, names)

    has_succeeded = said == [3] if rig.VARIANT == "bare" else syncer.ask(SYNCFS.format(top)) == 0
    cluster.fault("kill 1")
    rig.until("a takeover", lambda: rig.serves(far))
    data = rig.contents(f"{far}/a")
    return has_succeeded == (data == b"new"), f"the call has succeeded: {has_succeeded}; node 2 reads {data!r}"


rig.main(case, "losetup findmnt")
