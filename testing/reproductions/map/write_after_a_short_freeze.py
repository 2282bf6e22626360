#!/usr/bin/env python3
"""The daemon of a volume's primary is frozen for 2 to 2.9 s. As soon as it runs again, a process on its node writes and syncs.

Right: no such call fails, since there is only one fault. The control's freezes last a tenth as long.
"""

import os
import signal
import time

import rig


def case():
    cluster = rig.Dev()
    cluster.volume("v")
    top, daemon, failures = f"{cluster.mount(1)}/v", cluster.pids(1)["daemon"], []
    for tenths in range(20, 30):
        rig.until("the move", lambda: rig.run(f"emberfs volume move --to 1 {top}")[0] == 0)
        rig.until("a healthy cluster", lambda: cluster.is_healthy(1, "--cluster"))
        writer = rig.Process()
        writer.must(f"os.write(file := os.open('{top}/{tenths}', os.O_WRONLY | os.O_CREAT | os.O_SYNC), b'x')")
        os.kill(daemon, signal.SIGSTOP), time.sleep(tenths / (100 if rig.CONTROL else 10)), os.kill(daemon, signal.SIGCONT)
        if rig.failed(writer.ask("os.write(file, b'x')")):
            failures.append(tenths / 10)
        writer.child.kill(), writer.child.wait()
    return not failures, f"the write failed after freezes of {failures} s"


rig.main(case)
