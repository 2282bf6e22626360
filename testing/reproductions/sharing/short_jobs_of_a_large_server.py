#!/usr/bin/env python3
"""No fault. On node 2 a server with 10,000 descriptors has opened a log in one volume, and its helper starts 100 short jobs a second for 6 s.
Each job has only a few descriptors, and appends one byte to that log. An unrelated process holds a flock in another volume.
Meanwhile a bystander makes files of its own. Right: no write fails, and the median takes under 0.25 s.
Control: nobody holds a flock."""

import subprocess
import sys
import time

import rig

SERVER = r"""
import os, resource, sys, time
resource.setrlimit(resource.RLIMIT_NOFILE, (20000, 20000))
log = os.open(sys.argv[1], os.O_WRONLY | os.O_CREAT | os.O_APPEND)
if os.fork():
    connections = [os.open("/dev/null", os.O_RDONLY) for _ in range(10000)]
    print("ready", flush=True)
    os.wait()
    os._exit(0)
sys.stdin.readline()
for _ in range(600):
    if not os.fork():
        began = time.monotonic()
        try:
            written = os.write(log, b"x")
        except OSError:
            written = 0
        os.write(1, f"{written} {time.monotonic() - began}\n".encode())
        os._exit(0)
    time.sleep(0.01)
"""


def case():
    cluster = rig.Dev()
    cluster.volume("v", "logs")
    top = cluster.mount(2)
    server = subprocess.Popen([sys.executable, "-S", "-c", SERVER, f"{top}/logs/log"], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    rig.need(server.stdout.readline() == b"ready\n", "the server has failed")
    holder = rig.Process()
    lock = holder.must(f"os.open('{top}/v/lock', os.O_RDWR | os.O_CREAT)")
    if not rig.CONTROL:
        holder.must(f"fcntl.flock({lock}, fcntl.LOCK_EX)")
    server.stdin.write(b"\n")
    server.stdin.close()
    time.sleep(2)
    began = time.monotonic()
    rig.run(f"echo x > {top}/logs/other")
    bystander = time.monotonic() - began
    jobs = [line.split() for line in server.stdout]
    failed, times = sum(it[0] == b"0" for it in jobs), sorted(float(it[1]) for it in jobs)
    figure = f"{failed} of {len(jobs)} writes failed, the median took {times[len(times) // 2]:.3f} s and the slowest {times[-1]:.3f} s"
    return not failed and times[len(times) // 2] < 0.25, f"{figure}; the bystander took {bystander:.3f} s"


rig.main(case)
