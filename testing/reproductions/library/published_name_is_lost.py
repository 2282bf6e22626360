#!/usr/bin/env python3
"""A synced file is renamed into place under the library, on the primary's node, as that node is cut off and dies.

Right: "The `link` or `rename` that publishes a synced file is committed before it returns." So the rename either
does not succeed, or the next primary has the new name. The variant says how the file was synced:
  elsewhere  by fsync, on another node (the default)
  syncfs     by `emberfs exec sync -f`
  reload     by fsync, in the same process, with a reload of the node 12 s before the rename
  batch      by fsync, in the same process, which then syncs 17,000 other files
  twice      by fsync, in a process that renames it into a queue. A second process renames it from there.
In the control the same process calls fsync, and nothing comes between.
"""

import os
import time

import rig


def case():
    how = "plain" if rig.CONTROL else rig.VARIANT or "elsewhere"
    cluster = rig.Dev("--clock-runs-through-pauses=true")
    if how == "reload":
        cluster.allow_reloads(1)
    cluster.volume("v")
    here, there = cluster.mount(1) + "/v", cluster.mount(2) + "/v"
    rig.must(f"mkdir {here}/tmp {here}/new {here}/other")
    mover, other = rig.Process(rig.LIBRARY), rig.Process(rig.LIBRARY)

    def make(path, sync="os.fsync(fd)"):
        return f"(lambda fd: [os.write(fd, b'mail'), {sync}, os.close(fd)])(os.open({path}, os.O_WRONLY | os.O_CREAT, 0o644))"

    if how == "elsewhere":
        other.must(make(f"'{there}/tmp/m'"))
    elif how == "twice":
        other.must(make(f"'{here}/other/m'"))
        other.must(f"os.rename('{here}/other/m', '{here}/tmp/m')")
    else:
        mover.must(make(f"'{here}/tmp/m'", "0" if how == "syncfs" else "os.fsync(fd)"))
    if how == "syncfs":
        rig.must(f"emberfs exec sync -f {here}")
    elif how == "batch":
        many = make(f"'{here}/other/%d' % n")
        rig.need(mover.ask(f"len([{many} for n in range(17000)])", 100) == 17000, "the batch failed")
    elif how == "reload":
        cluster.begin_reload(1)
        time.sleep(3)
        rig.until("the primary's return", lambda: rig.run(f"emberfs volume move --to 1 {here}")[0] == 0)
    time.sleep(12)  # Leases end, and so does the time in which a new primary takes every file for synced.
    rig.need(cluster.locate(1, "v")["primary"] == 1, "the primary has moved")
    mover.must(f"os.stat('{here}/tmp/m').st_size")
    cluster.fault("cut 1")
    answer = mover.ask(f"os.rename('{here}/tmp/m', '{here}/new/m')", 1)
    for pid in cluster.pids(1).values():
        rig.run(f"kill -9 {pid}")
    rig.until("a takeover", lambda: rig.serves(there))
    found = {name: os.listdir(f"{there}/{name}") for name in ("tmp", "new")}
    return answer is not None or found["new"] == [
        "m"
    ], f"rename gave {answer or 'success'}; after the takeover: {found}"


rig.main(case)
