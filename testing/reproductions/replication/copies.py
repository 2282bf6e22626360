"""What the cases of thin copies' repairs share."""

import json
import os
import time
from pathlib import Path

from rig import run


def copy_on(cluster, node, volume):
    """What a node's status says of its copy of the volume with this number."""
    try:
        report = json.loads(run(f"emberfs status --json {cluster.mount(node)}", limit=15)[1])
        return next(it for it in report["engine"]["replication"]["volumes"] if it["volume"] == volume)
    except (ValueError, StopIteration, KeyError, TypeError):
        return {}


def members(cluster, node, path):
    place = cluster.locate(node, path)
    return {place["primary"], *place["replicas"]}


def deliver(directory):
    """An error may fence the writer, so each delivery has a process and a file of its own."""
    Path("message").write_bytes(os.urandom(6000))
    return run(f"dd if=message of={directory}/mail-{time.monotonic_ns()} conv=fsync", limit=15)[0] == 0
