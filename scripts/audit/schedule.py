"""Reads a schedule. Each line has a time in seconds, a target, an action and its arguments.

A target is node numbers with commas between, `all`, `etcd`, or `etcd1` for one member.
"""

from pathlib import Path

# What the hosts' operator must do, and how the judge classes it.
EXTERNAL = {
    "power-off": "stopped",
    "pause": "stopped",
    "isolate": "cut",
    "mute": "cut",
    "deafen": "cut",
    "lossy": "cut",
    "slow-disk": "disk",
    "narrow-disk": "disk",
}


def read(path):
    for line in Path(path).read_text().splitlines():
        if words := line.partition("#")[0].split():
            yield float(words[0]), words[1], words[2], words[3:]


def unrecorded_faults(path, nodes):
    """Yields the time, node, kind and length of each fault that no server records itself."""
    for at, target, action, arguments in read(path):
        if action in EXTERNAL and not target.startswith("etcd"):
            for node in range(1, nodes + 1) if target == "all" else map(int, target.split(",")):
                yield at, node, EXTERNAL[action], float(arguments[0]) if arguments else 0
