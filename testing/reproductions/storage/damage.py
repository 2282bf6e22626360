"""A cluster of `emberfs dev` on disks that a case can fill or damage."""

import errno
import glob
import hashlib
import os
import subprocess
import time

import rig
from rig import emberfs, must


def main(case):
    """Runs case(), which returns whether all is well."""

    def judged():
        is_right = case()
        return is_right, "ok" if is_right else "BUG"

    rig.main(judged, limit=590, poll=0.1, on_disk=True)


def sh(*words, **options):
    return subprocess.run([str(word) for word in words], capture_output=True, text=True, **options)


def command(*words):
    return emberfs(*words, limit=120)


def content(name, size):
    return hashlib.shake_128(str(name).encode()).digest(size)


def write(path, data, mode="wb"):
    with open(path, mode, 0) as file:
        view = memoryview(data)
        while view:
            view = view[file.write(view[: 512 << 10]) :]
        os.fsync(file.fileno())


def read(path):
    """The file's bytes, or the name of the error."""
    try:
        with open(path, "rb", 0) as file:
            return b"".join(iter(lambda: file.read(128 << 10), b""))
    except OSError as error:
        return errno.errorcode[error.errno]


def invert(path, offsets):
    with open(path, "r+b", 0) as file:
        for at in offsets:
            os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, at)[0] ^ 255]), at)


def small_disk(node, megabytes):
    """Must come before the cluster starts."""
    data = f"{rig.Dev.dir}/node/{node}/data"
    must(f"mkdir -p {data} && mount -t tmpfs -o size={megabytes}m tmpfs {data}")


class Disks(rig.Dev):
    def __init__(self, options="", cache_mb=None, env=None):
        super().__init__(options, journal_mb=16, cache_mb=cache_mb, env=env)

    def attempt(self, verb, node, *options):
        """As `fault`, but it may fail, as a start does on a damaged disk."""
        command("dev", verb, node, "--dir", self.dir, *options)

    def data(self, node):
        return f"{self.dir}/node/{node}/data"

    def log(self, node):
        return open(f"{self.dir}/node/{node}/log", errors="replace").read()

    def segments(self, node):
        return sorted(glob.glob(f"{self.data(node)}/store/segments/*"))

    def free(self, node):
        disk = os.statvfs(self.data(node))
        return disk.f_bavail * disk.f_frsize

    def status(self, node):
        done = command("status", self.mount(node))
        return (done.stdout + done.stderr).strip()

    def summary(self, node):
        return self.status(node).split("\n\n")[0]

    def are_healthy(self, *nodes):
        return all(self.summary(node).startswith("healthy") for node in nodes)

    def settle(self, node=1, volume=""):
        """Pushes what has been written out of journals of up to 16 MiB, and waits for the checkpoint."""
        for _ in range(5):
            write(f"{self.mount(node)}/{volume}/push", bytes(8 << 20))
        os.truncate(f"{self.mount(node)}/{volume}/push", 0)
        time.sleep(4.5)

    def fill(self, node, leave=0):
        """Another program takes all the room on a small disk."""
        with open(f"{self.data(node)}/filler", "ab", 0) as file:
            try:
                while self.free(node) > leave:
                    file.write(bytes(min(1 << 20, self.free(node) - leave)))
            except OSError:
                pass
