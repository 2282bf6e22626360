#!/usr/bin/env python3
"""SX2. A takeover refreshes only some of a kernel's idle files, and must miss none that has changed.

Node 4 has had files open on its bare mount for 9 s. Node 2 changes a third of them while node 4 is cut off across a
takeover, and another third once it is back.
Right: `sendfile` then gives each file's contents, and `FIONREAD` and any mapping come to agree with it.

| variant | what differs |
| --- | --- |
| takeover | nothing |
| guests | the nodes do not trust their clocks |
| mappings | the files are also mapped |
| reload | node 4's daemon is reloaded while it is cut off |
| finalize | the cluster is finalized just before the takeover |
| accept-loss | the changes are made first, and are then lost with two copies; the old descriptors must fail, and new ones be right |
"""

import array
import fcntl
import mmap
import os
import shutil
import termios
import time

import rig

OPTIONS = {"guests": "--clock-runs-through-pauses=false", "mappings": "--mappings", "finalize": "--unfinalized"}
COUNT, OLD, NEW = 60, b"old", b"the new contents"


def sent(file):
    """What `sendfile` gives, or None if it fails."""
    with open(os.memfd_create("copy"), "rb") as copy:
        try:
            os.sendfile(copy.fileno(), file, 0, 1000)
        except OSError:
            return None
        return os.pread(copy.fileno(), 1000, 0)


def cached_size(file):
    size = array.array("i", [0])
    fcntl.ioctl(file, termios.FIONREAD, size)
    return size[0]


def change(cluster, numbers):
    for number in numbers:
        with open(f"{cluster.mount(2)}/v/{number}", "r+b", buffering=0) as file:
            file.write(NEW)
            os.fsync(file.fileno())


def change_across_takeover(cluster):
    if rig.VARIANT == "finalize":
        rig.must(f"emberfs finalize {cluster.mount(1)}")
    cluster.fault("kill 1")
    cluster.fault("cut 4")
    rig.until("the takeover", lambda: rig.serves(f"{cluster.mount(2)}/v"))
    change(cluster, range(0, COUNT, 3))
    if rig.VARIANT == "reload":
        cluster.begin_reload(4)
    cluster.fault("heal 4")
    change(cluster, range(1, COUNT, 3))
    return [OLD if number % 3 == 2 else NEW for number in range(COUNT)]


def change_and_lose(cluster):
    cluster.fault("kill 3")
    change(cluster, range(0, COUNT, 3))
    time.sleep(9)
    for node in 1, 2:
        cluster.fault(f"kill {node}")
    for node in 1, 2:
        shutil.rmtree(f"dev/node/{node}/data")
    for node in 1, 2, 3:
        cluster.fault(f"start {node}")

    def is_back():
        rig.run(f"emberfs accept-loss --all --yes {cluster.mount(3)}", limit=20)
        return rig.serves(f"{cluster.mount(3)}/v")

    rig.until("the volume after accept-loss", is_back, 60)
    return [OLD] * COUNT


def case():
    cluster = rig.Dev(f"--nodes 4 {OPTIONS.get(rig.VARIANT, '')}")
    if rig.VARIANT == "reload":
        cluster.allow_reloads(4)
    cluster.volume("v")
    for number in range(COUNT):
        rig.save(f"{cluster.mount(1)}/v/{number}", OLD)
    files = [os.open(f"{cluster.mount(4)}/v/{number}", os.O_RDONLY) for number in range(COUNT)]
    maps = [mmap.mmap(file, 0, mmap.MAP_PRIVATE, mmap.PROT_READ) for file in files if rig.VARIANT == "mappings"]
    rig.need(all(sent(it) == OLD for it in files) and all(it[:] == OLD for it in maps), "the files cannot be read")
    time.sleep(9)
    truth = change_and_lose(cluster) if rig.VARIANT == "accept-loss" else change_across_takeover(cluster)
    rig.until("node 4's return", lambda: rig.serves(f"{cluster.mount(4)}/v"))

    # These come first, since any other call on a file would have it refreshed.
    def count_stale():
        sizes = sum(cached_size(file) != len(data) for file, data in zip(files, truth, strict=True))
        return sizes + sum(it[:] != data[: len(OLD)] for it, data in zip(maps, truth, strict=False))

    rig.eventually(lambda: count_stale() == 0, 20)
    stale = count_stale()
    if rig.VARIANT == "accept-loss":
        if any(sent(file) is not None for file in files):
            return False, "a descriptor from before the loss still works"
        files = [os.open(f"{cluster.mount(4)}/v/{number}", os.O_RDONLY) for number in range(COUNT)]
    wrong = sum(sent(file) != data for file, data in zip(files, truth, strict=True))
    return stale == wrong == 0, f"of {COUNT} files, {stale} kept an old size or page, and sendfile was wrong for {wrong}"


rig.main(case)
