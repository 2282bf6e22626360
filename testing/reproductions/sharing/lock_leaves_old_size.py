#!/usr/bin/env python3
"""The next holder of a lock does not see what the last holder added to another file.

A writer under the library takes a `flock`, adds to a data file and unlocks. A reader on the bare mount has had
the data file open all along. It takes the lock, and copies the last record with `copy_file_range`, which gives 0.
local: both are on node 4, both files are in one volume, and there is no fault.
remote: the reader is on node 3, and the data is in a second volume. For 0.5 s node 4 does not reach that volume's primary.
Right ("Whoever gets a lock sees all that the last holder wrote"): the reader gets the record, or an error.
Control: the writer syncs before it unlocks.
"""

import time

from rig import CONTROL, LIBRARY, VARIANT, Dev, Process, contents, failed, main, need


def case():
    is_remote = VARIANT == "remote"
    cluster = Dev("--nodes 4")
    cluster.volume("v")
    cluster.volume("w", primary=2, replicas="1,3")
    writer, reader, volume = Process(LIBRARY), Process(), "w" if is_remote else "v"
    for process, node in (writer, 4), (reader, 3 if is_remote else 4):

        def opening(path, node=node):
            return f"os.open('{cluster.mount(node)}/{path}', os.O_RDWR | os.O_CREAT)"

        process.must(
            f"(lock := {opening('v/lock')}, data := {opening(volume + '/data')}, copy := {opening(volume + '/copy')})"
        )
    reader.must(f"os.close(data), (data := os.open('{cluster.mount(node)}/{volume}/data', os.O_RDONLY))")
    rounds, counts = 5 if is_remote else 300, []
    for size in range(0, 48 * rounds, 48):
        time.sleep(1.2 * is_remote)
        writer.must(
            f"fcntl.flock(lock, fcntl.LOCK_EX), os.pwrite(data, b'a' * 16, {size}), os.pwrite(data, b'b' * 16, {size + 16})"
        )
        reader.begin(f"(fcntl.flock(lock, fcntl.LOCK_EX), os.copy_file_range(data, copy, 16, {size + 32}, 0))[1]")
        time.sleep(0.005)
        if is_remote:
            cluster.fault("cut 4 --peer 2")
        writer.begin(
            f"os.pwrite(data, b'c' * 16, {size + 32}), {'os.fsync(data),' * CONTROL} fcntl.flock(lock, fcntl.LOCK_UN)"
        )
        if is_remote:
            time.sleep(0.5)
            cluster.fault("heal 4")
        need(not failed(writer.answer()), "the writer failed")
        counts.append(reader.answer())
        reader.must("fcntl.flock(lock, fcntl.LOCK_UN)")
    writer.must("os.fsync(data)")
    need(len(contents(f"{cluster.mount(1)}/{volume}/data")) == 48 * rounds, "a write is missing")
    return (
        0 not in counts,
        f"{counts.count(0)} of {rounds} copies under the lock found the end of the file before the last holder's record",
    )


main(case)
