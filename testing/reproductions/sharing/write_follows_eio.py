#!/usr/bin/env python3
"""A, B and C are appended through one descriptor. B gets EIO, since the node's own daemon is down.

Right ("Once a write has given EIO, its descriptor fails for good"): C is refused.
lazy (the default): one process under the library writes all three, and syncs.
shared: on the bare mount, three commands in turn write to their shell's descriptor.
Control: B gets its EIO because the other two nodes are paused.
"""

import time

import rig


def case():
    cluster = rig.Dev()
    cluster.volume("v")
    path, is_shared = cluster.mount(3) + "/v/file", rig.VARIANT == "shared"
    rig.save(path, b"")
    writer = rig.Process({} if is_shared else rig.LIBRARY)
    fd = writer.must(f"os.open({path!r}, os.O_WRONLY | os.O_APPEND)")

    def append(data):
        if is_shared:
            command = f"['dd', 'conv=fsync', 'status=none'], input={data}, stdout={fd}"
            return writer.must(f"__import__('subprocess').run({command}).returncode") == 0
        return not rig.failed(writer.ask(f"os.write({fd}, {data}), os.fsync({fd})"))

    rig.need(append(b"A"), "the first write failed")
    for fault in ["pause 1", "pause 2"] if rig.CONTROL else ["kill 3"]:
        cluster.fault(fault)
    time.sleep(5)
    rig.need(not append(b"B"), "the second write did not fail")
    for fault in ["resume 1", "resume 2"] if rig.CONTROL else ["start 3"]:
        cluster.fault(fault)
    rig.until("the volume", lambda: rig.serves(cluster.mount(3) + "/v"))
    is_synced, got = append(b"C"), rig.contents(cluster.mount(1) + "/v/file")
    return b"ABC".startswith(got), f"C was written and synced: {is_synced}; the file holds {got.decode()}"


rig.main(case)
