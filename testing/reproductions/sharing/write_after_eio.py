#!/usr/bin/env python3
"""One process appends A, B and C on one descriptor. B meets an outage and gives EIO.

Right: the file holds a prefix of A, B, C. So either B is there, or C is refused.
The variant is `mount` (the default) or `library`. The control has no outage.
"""

import time

import rig


def case():
    cluster = rig.Dev("--clock-runs-through-pauses=true")
    cluster.volume("v")
    path = cluster.mount(3) + "/v/file"
    rig.save(path, b"")
    writer = rig.Process(rig.LIBRARY if rig.VARIANT == "library" else {})
    fd = writer.must(f"os.open({path!r}, os.O_WRONLY | os.O_APPEND)")
    writer.must(f"os.write({fd}, b'A')"), writer.must(f"os.fsync({fd})")
    if not rig.CONTROL:
        cluster.fault("pause 1"), cluster.fault("pause 2")
        time.sleep(5)
    second = writer.ask(f"os.write({fd}, b'B')")
    if not rig.CONTROL:
        cluster.fault("resume 1"), cluster.fault("resume 2")
    rig.until("the volume", lambda: rig.serves(cluster.mount(3) + "/v"))
    third, synced = writer.ask(f"os.write({fd}, b'C')"), writer.ask(f"os.fsync({fd})")
    got = rig.contents(cluster.mount(3) + "/v/file")
    return b"ABC".startswith(
        got
    ), f"B gave {second}, C gave {third}, fsync gave {synced or 0}, the file holds {got.decode()}"


rig.main(case)
