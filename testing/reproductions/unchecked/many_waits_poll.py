#!/usr/bin/env python3
"""Many users on node 2 wait for locks, so that over a hundred waits poll. Another user's calls must go on, and its lock must stay.

usage: many_waits_poll.py BINARIES SCRATCH [USERS]
There are 14 users by default. With 8, hardly any wait polls.
"""
import fcntl
import os
import resource
import subprocess
import sys
import time

from operated import Etcd, Operated, check
from rig import eventually, must, run, save

WAITER = """
import fcntl, os, sys, threading, time
os.setuid(int(sys.argv[1])); threading.stack_size(1 << 16); full = threading.Event()
def wait(n):
    try: fcntl.flock(os.open(f'm2/v/lock{n % 8}', os.O_RDONLY), fcntl.LOCK_EX)
    except OSError: full.set()
for n in range(int(sys.argv[2])):
    if not full.is_set(): threading.Thread(target=wait, args=[n], daemon=True).start(); time.sleep(0.002 if n > 40 else 0.01)
print(flush=True); time.sleep(200)
"""

def case():
    resource.setrlimit(resource.RLIMIT_NOFILE, (8192, 8192)), must("mount -t tmpfs t /dev/shm")
    c = Operated(Etcd(), 3)
    c.start(), c.wait_healthy()
    must("emberfs volume create --primary 1 --replicas 2,3 m1/v"), c.wait_healthy()
    for n in range(8): save(f"m3/v/lock{n}", b""), fcntl.flock(os.open(f"m3/v/lock{n}", os.O_RDWR), fcntl.LOCK_EX)
    save("m2/v/own", b""), fcntl.flock(os.open("m2/v/own", os.O_RDWR), fcntl.LOCK_EX)
    for user in range(int((sys.argv + [14])[3])):
        subprocess.Popen([sys.executable, "-c", WAITER, str(2000 + user), "1600" if user < 4 else "200"], stdout=-1).stdout.readline()
    time.sleep(5)
    began = time.time()
    touch = subprocess.Popen(["touch", "m2/v/new"])
    eventually(lambda: touch.poll() is not None, 20)
    took, is_lost = time.time() - began, run("flock -n m3/v/own true")[0] == 0
    print(f"touch on node 2: exit {touch.poll()} after {took:.1f} s; another node could take the bystander's lock: {is_lost}")
    return ["waits for locks stop another user's calls"] * (touch.poll() != 0 or took > 5) + ["a bystander lost its lock"] * is_lost

check(case)
