#!/usr/bin/env python3
"""A parent appends A and C. Between them its child appends B through the same descriptor, while no daemon runs.

Right: the file holds a prefix of A, B, C. The control has no outage.
"""

import rig


def case() -> tuple[bool, str]:
    cluster = rig.Dev("--clock-runs-through-pauses=true")
    cluster.volume("v")
    path = cluster.mount(3) + "/v/file"
    parent = rig.Process()
    fd = parent.must(f"os.open({path!r}, os.O_WRONLY | os.O_APPEND | os.O_CREAT)")
    parent.must(f"os.write({fd}, b'A'), os.fsync({fd})")
    if not rig.CONTROL:
        cluster.fault("kill 3")
    status = parent.must(f"__import__('subprocess').call(['printf', 'B'], stdout={fd})")
    rig.need((status == 0) == bool(rig.CONTROL), f"the child exited with {status}")
    if not rig.CONTROL:
        cluster.fault("start 3")
    rig.until("the volume", lambda: rig.serves(cluster.mount(3) + "/v"))
    third, synced = parent.ask(f"os.write({fd}, b'C')"), parent.ask(f"os.fsync({fd})")
    got = rig.contents(path)
    return b"ABC".startswith(got), f"C gave {third}, fsync gave {synced or 0}, the file holds {got.decode()}"


rig.main(case)
