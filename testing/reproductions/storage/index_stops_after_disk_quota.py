#!/usr/bin/env python3
"""After one EDQUOT from its disk, a node's index never takes a write again.

The disks of nodes 2 and 3 are over their quota for a few seconds. strace stands in for the quota: it fails the
writes of RocksDB's threads. Then it ends, and the disks have gigabytes free.
Right: within 60 s the volume takes 200 MB of synced files again, and the cluster is healthy.
The control gives ENOSPC in place of EDQUOT.
"""

import glob
import os
import time

import rig


def deliver(cluster, name, count):
    """Returns the error, if there is one."""
    try:
        for n in range(count):
            rig.save(f"{cluster.mount(1)}/{name}{n}", os.urandom(1 << 20))
    except OSError as error:
        return os.strerror(error.errno)


def case():
    cluster, tracers = rig.Enrolled(), []
    for node in (1, 2, 3):
        cluster.enroll(node)
    rig.need(cluster.start(1, 2, 3), "the nodes did not start")
    rig.need(not deliver(cluster, "before", 40), "the first files failed")
    errno = "ENOSPC" if rig.CONTROL else "EDQUOT"
    for node in (2, 3):
        tasks = glob.glob(f"/proc/{int(rig.contents(f'pid{node}'))}/task/*")
        threads = " ".join(
            f"-p {os.path.basename(it)}" for it in tasks if rig.contents(f"{it}/comm").startswith(b"rocksdb")
        )
        tables = " ".join(
            f"-P {index}/{n:06}.sst"
            for index in glob.glob(f"{rig.WORK}/data{node}/**/index", recursive=True)
            for n in range(300)
        )
        rig.need(threads and tables, "no index was found")
        tracers.append(
            rig.spawn(
                f"strace -qq -e trace=write,pwrite64 -e inject=write,pwrite64:error={errno} {tables} {threads}",
                f"strace{node}",
            )
        )
    time.sleep(1)

    def is_struck():
        return all(b"INJECTED" in rig.contents(f"strace{node}.log") for node in (2, 3))

    rig.until("a failed write", lambda: is_struck() or deliver(cluster, "during", 2) and False, 30)
    time.sleep(2)
    for tracer in tracers:
        tracer.terminate(), tracer.wait()
    began = time.monotonic()
    while (error := deliver(cluster, "after", 200)) or not cluster.is_healthy(1, "--cluster"):
        if time.monotonic() - began > 60:
            rig.run(f"emberfs status {cluster.mount(2)}; df -h data2; tail -n 5 node2.log", show=True)
            return False, f"60 s after the fault has ended, writes give: {error}"
        time.sleep(2)
    return True, f"writes work, and the cluster is healthy, {time.monotonic() - began:.0f} s after the fault"


rig.main(case, "etcd etcdctl strace")
