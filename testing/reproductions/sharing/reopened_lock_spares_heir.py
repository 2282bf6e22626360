#!/usr/bin/env python3
"""A child that has inherited a lost flock must be fenced, also after its parent has closed the lock's file and opened it again.

On node 2 a parent takes a flock and starts a job, which reads a counter. Node 2's daemon dies, and stays down for 4 s. The parent gets EIO, and closes the file.
Node 1 takes the lock, adds one and syncs. The daemon returns, and the parent opens the file again, to try once more. The job then adds one and syncs.
Right: the job gets an error. In the control the parent closes the file after the daemon's return.
"""
import os
import time
import rig

JOB = """import os, sys
path = sys.argv[1]
seen = int(open(path).read())
open('ready', 'w').close(), open('go').read()
count = os.open(path, os.O_WRONLY)
os.write(count, b'%d' % (seen + 1)), os.fsync(count)
"""


def case():
    cluster = rig.Dev()
    cluster.volume("a")
    near, far = f"{cluster.mount(2)}/a", f"{cluster.mount(1)}/a"
    rig.save(f"{far}/lock", b""), rig.save(f"{far}/count", b"0"), os.mkfifo("go")
    parent, rival = rig.Process(), rig.Process()
    parent.must(f"fcntl.flock(lock := os.open('{near}/lock', os.O_RDONLY), fcntl.LOCK_EX)")
    parent.must(f"bool(job := __import__('subprocess').Popen([sys.executable, '-c', {JOB!r}, '{near}/count'], pass_fds=[lock]))")
    rig.until("the job", lambda: os.path.exists("ready"))
    os.kill(cluster.pids(2)["daemon"], 9), time.sleep(4)
    rig.need(parent.ask(f"os.mkdir('{near}/d')") == "EIO", "the parent got no error")
    rig.CONTROL or parent.ask("os.close(lock)")
    rival.must(f"fcntl.flock(os.open('{far}/lock', os.O_RDONLY), fcntl.LOCK_EX)")
    rig.save(f"{far}/count", b"1")
    cluster.fault("start 2")
    rig.until("a healthy cluster", lambda: cluster.is_healthy(2, "--cluster"))
    rig.CONTROL and parent.ask("os.close(lock)")
    rig.until("the parent's open", lambda: not rig.failed(parent.ask(f"os.open('{near}/lock', os.O_RDONLY)")), 5)
    open("go", "w").close()
    code = parent.must("job.wait()")
    return code != 0, f"the job exited with {code}, and the counter is {rig.contents(f'{far}/count').decode()}"


rig.main(case)
