#!/usr/bin/env python3
"""Under the library, `sendfile` copies from a descriptor to a duplicate of it, at their shared offset.

Right: as on Linux, the bytes are written where they were read, so the file is unchanged.
`real` makes the descriptor real first. The control runs on the bare mount, where a writable source needs `O_DIRECT`.
"""

import rig


def case():
    cluster = rig.Dev()
    path, job = cluster.mount(1) + "/f", rig.Process({} if rig.CONTROL else rig.LIBRARY)
    rig.save(path, b"0123456789")
    job.must(f"(fd := os.open('{path}', os.O_RDWR | os.O_DIRECT * {bool(rig.CONTROL)}))")
    if rig.VARIANT == "real":
        job.must("__import__('select').select([fd], [], [], 0)")
    job.must("[os.lseek(fd, 2, 0), os.sendfile(os.dup(fd), fd, None, 3), os.fsync(fd)]")
    data, offset = rig.contents(path), job.must("os.lseek(fd, 0, os.SEEK_CUR)")
    return (data, offset) == (b"0123456789", 5), f"the file holds {data}, and the offset is {offset}"


rig.main(case)
