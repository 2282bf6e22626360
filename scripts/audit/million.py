"""Two machines read a million blocks, and are paused while a third overwrites them. See README.md."""

import collections
import json
import os
import sys
import time

from caches import BLOCK, DIR
from common import MOUNT, run, wait_for

LARGE_FILES, LARGE_FILE_BLOCKS, BLOCKS_PER_CALL = 977, 1024, 32
LARGE_READERS = 4
# The cache in a process holds 128 KiB. These readers each keep to a few blocks, so that they hit it.
SMALL_READERS, SMALL_FILES_EACH = 32, 16
FILES = LARGE_FILES + SMALL_READERS * SMALL_FILES_EACH
READERS = LARGE_READERS + SMALL_READERS
CLOCK_ERROR_SECONDS = 1


def pieces(file):
    """Yields the numbers of the blocks that each call on a file covers."""
    count = LARGE_FILE_BLOCKS if file < LARGE_FILES else 1
    for first in range(0, count, BLOCKS_PER_CALL):
        yield range(first, min(first + BLOCKS_PER_CALL, count))


def content(generation, file, blocks):
    return b"".join(b"%7d %11d %11d\n" % (generation, file, block) * (BLOCK // 32) for block in blocks)


def write_million(site, generation):
    """Writes and fsyncs every block, and tells the observer when it had finished."""
    for file in range(FILES):
        descriptor = os.open(DIR / f"million-{file}", os.O_CREAT | os.O_RDWR, 0o644)
        for blocks in pieces(file):
            os.pwrite(descriptor, content(int(generation), file, blocks), blocks.start * BLOCK)
        os.fsync(descriptor)
        os.close(descriptor)
    site.upload(f"written-{generation}", str(time.time()).encode())


def read_million(site, reader):
    """Reads its share over and over, on descriptors that stay open, and reports after each pass."""
    small = int(reader) - LARGE_READERS
    if small < 0:
        share = range(int(reader), LARGE_FILES, LARGE_READERS)
    else:
        share = range(LARGE_FILES + small, FILES, SMALL_READERS)
    files = {file: os.open(DIR / f"million-{file}", os.O_RDONLY) for file in share}
    # For each outcome: the blocks that had it, and when the last such read began.
    outcomes, whole_passes, reported = {}, collections.Counter(), 0
    while True:
        seen = set()
        for file, descriptor in files.items():
            for blocks in pieces(file):
                begun = time.time()
                try:
                    data = os.pread(descriptor, len(blocks) * BLOCK, blocks.start * BLOCK)
                    generation = 2 if data.startswith(b"%7d" % 2) else 1
                    is_right = data == content(generation, file, blocks)
                    outcome = ("old", "new")[generation - 1] if is_right else "wrong"
                except OSError:
                    outcome = "failed"
                outcomes[outcome] = outcomes.get(outcome, [0])[0] + len(blocks), begun
                seen.add(outcome)
        if len(seen) == 1:
            whole_passes.update(seen)
        if time.time() > reported + 5:
            reported, report = time.time(), json.dumps([outcomes, whole_passes])
            site.upload(f"million-{site.node}-{reader}", report.encode())
        time.sleep(0.02)


def hold_million(site):
    """Starts the readers, of which all but one use the library, and reports their cache hits."""
    for reader in range(READERS):
        library = ["emberfs", "exec"] if reader else []
        site.spawn("million", *library, *site.command("read-million", reader))
    time.sleep(45)
    status = json.loads(run("emberfs", "status", MOUNT, "--json", check=False).stdout)
    site.upload(f"hits-{site.node}", str(status["library"]["total"]["in_process"]).encode())


def judge_million(site):
    """Waits until each reader has read all its blocks anew. It runs on the observer."""

    def read(pattern):
        return [json.loads(path.read_text()) for path in site.work.glob(pattern)]

    def is_done():
        return sum("new" in passes for _, passes in read("million-*")) == 2 * READERS

    wait_for("every reader", is_done, seconds=600, step=1)
    readers, hits, (written,) = read("million-*"), read("hits-*"), read("written-2")
    blocks = collections.Counter()
    for outcomes, _ in readers:
        blocks.update({outcome: count for outcome, (count, _) in outcomes.items()})
    stale = sum(outcomes["old"][1] > written + CLOCK_ERROR_SECONDS for outcomes, _ in readers)
    was_warm = all("old" in passes for _, passes in readers) and len(hits) == 2 and all(hits)
    print(f"blocks read: {dict(blocks)}; readers that were given stale blocks: {stale}")
    print(f"the caches were warm: {was_warm}, with {hits} hits in the processes")
    print(f"the overwriting ended at {written:.0f}, which should be before the pause ended")
    sys.exit(1 if stale or blocks["wrong"] or not was_warm else 0)


VERBS = [write_million, read_million, hold_million, judge_million]
