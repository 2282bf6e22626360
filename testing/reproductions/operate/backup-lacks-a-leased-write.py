#!/usr/bin/env python3
"""`backup run` recalled no write lease, so it lacked a write that had returned on a node that was cut off for a moment.

The cut lasts until the backup has ended. So the write must be in the backup, or else be lost with its lease, and reported.

With `control` as a third argument, nothing is cut.
"""
import json
import os
import re
import socket
import sys
import time

from operated import Etcd, Operated, check
from rig import connect_library, must


def fault(node, what):
    with socket.socket(socket.AF_UNIX) as it:
        it.connect(f"run{node}/admin.sock")
        it.sendall(json.dumps({"fault": what}).encode() + b"\n")
        assert b"done" in it.recv(999)


def case():
    repo = "--repo repo --key-file key"
    must(f"emberfs backup init {repo}")
    cluster = Operated(Etcd(), 4)
    for n in cluster.nodes:
        text = re.sub(r"(?m)^faults = .*\n", "", open(cluster.config(n)).read())
        open(cluster.config(n), "w").write("clock_runs_through_pauses = true\nfaults = true\n" + text)
    cluster.start(), cluster.wait_healthy()
    must("emberfs volume create m1/a --primary 1 --replicas 2,3")
    connect_library("m4/a")
    file = os.open("m4/a/inbox", os.O_WRONLY | os.O_CREAT)
    for _ in range(20):
        os.pwrite(file, b"old", 0), os.fsync(file)
    if "control" not in sys.argv[3:]:
        fault(4, {"cut": {"to": [1], "from": []}})
    began = time.time()
    os.pwrite(file, b"new", 0)
    must(f"emberfs backup run m1/a {repo}")
    print(f"{time.time() - began:.2f} s")
    fault(4, {"heal": [1]})
    try:
        os.fsync(file)
        expected = "new"
    except OSError as error:
        print(error)
        expected = must("cat m1/a/inbox")
    assert must("cat m1/a/inbox") == expected
    must(f"emberfs backup restore /a --into out {repo}")
    return ["the backup lacks a write from before the command"] if must("cat out/inbox") != expected else []


check(case)
