"""Loads that keep the caches warm: in the process, in the node and in the kernel.

The recorder seldom reads the same thing twice, so it seldom hits the cache in the process. Here
each node keeps raising the version of one small file, and all nodes read all files in a tight loop.
"""

import contextlib
import errno
import os
import random
import time

from common import MOUNT

DIR = MOUNT / "caches"
BLOCK = 4096


def content(version):
    """The size tells the version too, so that `stat` can be checked."""
    return (b"%15d\n" % version * BLOCK)[: 16 + version]


def version_of(data):
    """A file that has no version yet is empty, and -1 stands for bytes that nobody wrote."""
    with contextlib.suppress(ValueError):
        version = int(data[:16]) if data else 0
        if not data or data == content(version):
            return version
    return -1


def during_load(site):
    settings, now = site.settings(), site.clock()
    time.sleep(max(settings["start"] - now(), 0))
    while now() < settings["start"] + settings["seconds"]:
        yield now


def overwrite(site):
    """Rests long enough between writes for the file to be leased and cached again."""
    for now in during_load(site):
        with contextlib.suppress(OSError):
            file = os.open(DIR / str(site.node), os.O_CREAT | os.O_RDWR, 0o644)
            try:
                version = max(os.fstat(file).st_size - 16, 0) + 1
                os.pwrite(file, content(version), 0)
                os.close(os.open(DIR / f"{site.node}-{version}", os.O_CREAT | os.O_WRONLY, 0o644))
                os.fsync(file)
                directory = os.open(DIR, os.O_RDONLY)
                try:
                    os.fsync(directory)
                finally:
                    os.close(directory)
                site.note("versions-written", site.node, version, int(now() * 1e9))
            finally:
                os.close(file)
        time.sleep(random.choice([0.05, 0.5, 2, 4]))


def follow(site, way):
    """Records, for each version that a kind of call gave, when the last such call began."""
    pipe_out, pipe_in = os.pipe()
    files, seen, calls = {}, {}, 0

    def by_sendfile(node):
        count = os.sendfile(pipe_in, files[node], 0, BLOCK)
        data = os.read(pipe_out, count) if count else b""
        if version_of(data) != -1:
            return version_of(data)
        site.note("odd-bytes", way, node, time.time(), data.decode("latin-1"))
        # During a write, the kernel can send the new bytes up to the old size. That counts as old.
        old = len(data) - 16
        return old if way == "mount" and old > 0 and content(old + 1).startswith(data) else -1

    def by_name(node):
        """The absence of the next version's name says that this version is still the latest."""
        version = seen.get((node, "pread"), [0])[0]
        with contextlib.suppress(FileNotFoundError):
            os.stat(DIR / f"{node}-{version + 1}")
            return None
        return ("absent", version + 1)

    methods = {
        "pread": lambda node: version_of(os.pread(files[node], BLOCK, 0)),
        "fstat": lambda node: max(os.fstat(files[node]).st_size - 16, 0),
        "stat": lambda node: max(os.stat(DIR / str(node)).st_size - 16, 0),
        "sendfile": by_sendfile,
        "lookup": by_name,
    }
    for now in during_load(site):
        for node in range(1, len(site.servers) + 1):
            for name, method in methods.items():
                begun = now()
                try:
                    if node not in files:
                        files[node] = os.open(DIR / str(node), os.O_RDONLY)
                    version = method(node)
                except OSError as error:
                    if error.errno not in (errno.EIO, errno.ENOENT):
                        site.note("cache-errors", way, name, str(error))
                    with contextlib.suppress(OSError, KeyError):
                        os.close(files.pop(node))
                    break
                calls += 1
                last = seen.get((node, name))
                if last and last[0] is not None and (last[0] != version or begun - last[2] > 1):
                    site.note(f"versions-{way}", node, name, last[0], int(last[1] * 1e9), calls)
                    last, calls = None, 0
                seen[node, name] = (version, begun, last[2] if last else begun)
        time.sleep(0.002 if way == "library" else 0.02)


VERBS = [overwrite, follow]
