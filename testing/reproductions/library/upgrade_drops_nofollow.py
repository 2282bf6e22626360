#!/usr/bin/env python3
"""A file is opened with O_NOFOLLOW, and a poll makes its descriptor real.

Right: F_GETFL gives the same flags before and after the poll. The control makes the same calls on the bare mount.
"""

import rig


def case():
    cluster = rig.Dev()
    process = rig.Process({} if rig.CONTROL else rig.LIBRARY)
    fd = process.must(f"os.open('{cluster.mount(1)}/f', os.O_RDWR | os.O_CREAT | os.O_NOFOLLOW, 0o644)")
    before = process.must(f"fcntl.fcntl({fd}, fcntl.F_GETFL)")
    process.must(f"__import__('select').select([{fd}], [], [], 0)")
    after = process.must(f"fcntl.fcntl({fd}, fcntl.F_GETFL)")
    return before == after, f"flags {before:#o} before the poll and {after:#o} after it"


rig.main(case)
