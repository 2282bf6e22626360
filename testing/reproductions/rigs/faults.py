"""Faults of a Fleet's links, XFS and btrfs disks for Servers, and a client that delivers mail."""

import os
import subprocess
import time
from pathlib import Path
import rig
from rig import must
from servers import Ext4


class Wire:
    """Delays a node's link, in both directions."""

    def __init__(self, n, bridge="br0"):
        if not os.path.exists("wire"):
            must(f"cc -O2 -o wire {Path(__file__).with_name('wire.c')}")
        self.child = subprocess.Popen(
            ["./wire", f"a{n}", f"b{n}"], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, bufsize=1
        )
        self.child.stdout.readline()
        must(
            f"ip link add w{n} up type bridge && ip link set a{n} master w{n} up && ip link set b{n} master {bridge} up && ip link set v{n} master w{n}"
        )

    def delay(self, ms):
        self.child.stdin.write(f"{ms}\n"), self.child.stdout.readline()


def narrow(fleet, n, mbit):
    """Gives a node's link this speed, in both directions."""
    shape = f"root tbf rate {mbit}mbit burst 128k latency 20ms"
    must(f"tc qdisc replace dev v{n} {shape}"), fleet.must(n, f"tc qdisc replace dev eth0 {shape}")


class Xfs(Ext4):
    MKFS, is_made = "mkfs.xfs -qf", False

    def attach(self):
        if not self.is_made:
            must(f"{self.MKFS} {self.device}")
            self.is_made = True
        super().attach()


class Btrfs(Xfs):
    MKFS = "mkfs.btrfs -qf"


class Mail:
    """Delivers a synced message every 100 ms, and keeps (start, seconds, errno) of each."""

    def __init__(self, directory, size=4096):
        self.results, self.is_over = [], False
        self.thread = rig.background(self.deliver, directory, size)

    def deliver(self, directory, size):
        while not self.is_over:
            began, error = time.monotonic(), 0
            try:
                rig.save(f"{directory}/mail-{time.monotonic_ns()}", os.urandom(size))
            except OSError as failure:
                error = failure.errno
            self.results.append((began, time.monotonic() - began, error))
            time.sleep(0.1)

    def end(self, since=0):
        """Returns how many of those that began after `since` succeeded and failed, and the longest time."""
        self.is_over = True
        self.thread.join(15)
        results = [it for it in self.results if it[0] >= since]
        failed = sum(it[2] > 0 for it in results)
        return len(results) - failed, failed, round(max((it[1] for it in results), default=0), 2)
