#!/usr/bin/env python3
"""A daemon stalls just as it answers the `lseek` of a `fail_stop` program, so the invalidator fails that call.

Right: the program is killed, and another whose `lseek` was answered earlier lives on. The control has no stall.
"""

import os
import re
import signal
import sys

import rig


def case() -> tuple[bool, str]:
    cluster = rig.Dev("--clock-runs-through-pauses=true")
    cluster.volume("v")
    os.kill(cluster.pids(3)["supervisor"], signal.SIGTERM)
    rig.until("the node to stop", lambda: not cluster.pids(3))
    program = f"{rig.WORK}/listed-python"
    rig.must(f"cp {sys.executable} {program}")
    others = re.sub(r"(?m)^fail_stop = .*\n", "", cluster.config(3).read_text())
    cluster.config(3).write_text(f"fail_stop = [{program!r}]\n{others}")
    rig.spawn(f"emberfs node --config {cluster.config(3)}", "node3")
    rig.until("the volume", lambda: rig.serves(cluster.mount(3) + "/v"))
    path = cluster.mount(3) + "/v/file"
    rig.save(path, b"mail")

    sys.executable = program
    earlier, late = rig.Process(), rig.Process()
    seek = "os.lseek(fd, 0, os.SEEK_END)"
    for process in earlier, late:
        process.must(f"(fd := os.open({path!r}, os.O_RDONLY))")
        process.must(seek)
    if rig.CONTROL:
        answer = late.ask(seek)
        return answer == len(b"mail"), f"lseek gave {answer}"
    daemon = cluster.pids(3)["daemon"]
    tracer = rig.spawn(f"strace -f -P /dev/fuse -e trace=writev -e inject=writev:delay_enter=60s -p {daemon}", "strace")
    rig.until("strace", lambda: b"attached" in rig.contents("strace.log"))
    late.begin(seek)
    rig.until("the invalidator's error", lambda: b"lease_expiring" in rig.contents("node3.log"))
    # A killed process cannot close its files beside a stalled daemon.
    tracer.kill()
    answer, other = late.answer(), earlier.ask("'alive'")
    return (answer, other) == ("killed", "alive"), f"the late lseek ended with {answer}, the other process is {other}"


rig.main(case, "strace")
