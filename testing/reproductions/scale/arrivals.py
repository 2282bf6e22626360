"""The cluster and the loads of the cases SX1 to SX4."""

import os
import re
import signal
import subprocess
import time
from pathlib import Path
from typing import NamedTuple

import rig

SOURCE = Path(__file__).resolve().with_suffix(".c")


class Second(NamedTuple):
    done: int
    failed: int
    longest_ms: int


class Cluster(rig.Dev):
    """Its nodes do not poll, which would take most of a small machine. Node 1 leads every volume."""

    def __init__(self, volumes, nodes=3):
        super().__init__(f"--nodes {nodes}", journal_mb=256)
        for node in range(1, nodes + 1):
            others = re.sub(r"(?m)^polling = .*\n", "", self.config(node).read_text())
            self.config(node).write_text(f'polling = "never"\n{others}')
            self.fault(f"kill {node}")
            self.fault(f"start {node}")
        rig.until("a healthy cluster", lambda: self.is_healthy(1, "--cluster"))
        self.volume(*(f"v{number}" for number in range(volumes)))

    def freeze(self, node, seconds):
        daemon = int(Path(f"dev/node/{node}/pid").read_text())
        os.kill(daemon, signal.SIGSTOP)
        time.sleep(seconds)
        os.kill(daemon, signal.SIGCONT)


class Load:
    """A run of arrivals.c, which describes the arguments. It has started when this returns."""

    def __init__(self, *arguments, env=rig.LIBRARY):
        if not os.path.exists("arrivals"):
            rig.must(f"cc -O2 -o arrivals {SOURCE}")
        words = ["./arrivals", *map(str, arguments)]
        pipe = subprocess.PIPE
        self.process = subprocess.Popen(words, env=os.environ | env, stdin=pipe, stdout=pipe, text=True)
        rig.need(self.process.stdout.readline() == "started\n", f"{' '.join(words)} has failed")

    def seconds(self):
        """Waits for the end of the load."""
        lines = []
        rig.background(lambda: lines.extend(self.process.stdout))
        self.process.wait()
        time.sleep(0.2)
        seconds = [Second(*map(int, line.split())) for line in lines]
        print("deliveries in each second:", *(second.done for second in seconds))
        print("the longest in each, in ms:", *(second.longest_ms for second in seconds))
        return seconds


def total(seconds):
    done, failed, longest = zip(*seconds, strict=True)
    return Second(sum(done), sum(failed), max(longest))
