#!/usr/bin/env python3
"""A restore onto a local disk exits with 0, although the disk has failed to write its files.

The disk is ext4 on a loop device that is thinly provisioned. Its pool is full for a moment in the middle of the restore.
  resume: the restore reports the error. It is given again with --overwrite, as its marker advises.
  other:  another program runs `sync -f` on that file system before the restore ends, as any second restore would.
Right (docs/backup.md): "A restore is whole, or says that it is not." So the last command fails, or every file is
right after a remount.
The control has the same disk fault. In `resume` it empties the directory between the attempts. In `other` it has no other program.
"""

import os
import subprocess
import threading
import time

import rig
import s3


def case():
    store, cluster = s3.Store(), rig.Dev()
    files = {f"message{n}": os.urandom(1 << 20) for n in range(200)}
    for name, data in files.items():
        rig.save(f"{cluster.mount(1)}/{name}", data)
    rig.must(f"emberfs backup init {store.repo} && emberfs backup run {cluster.mount(1)} {store.repo}")
    # All of ext4's own blocks are provisioned, so only the files' data meets the fault.
    rig.must(
        "mkdir pool disk && mount -t tmpfs -o size=600m pool pool && truncate -s 512M pool/image && "
        "mkfs.ext4 -q -b 4096 -E nodiscard,packed_meta_blocks=1,lazy_itable_init=0,lazy_journal_init=0 pool/image && "
        "fallocate -l 64M pool/image && mount -o loop pool/image disk && mkdir disk/out"
    )

    goes_on, start = threading.Event(), store.downloaded
    store.intercept = lambda *_: store.downloaded - start > 120 << 20 and goes_on.wait() and None
    command = f"emberfs backup restore / --into disk/out {store.repo}"
    restore = subprocess.Popen(command.split())
    rig.until("half of the restore", lambda: store.downloaded - start > 120 << 20)
    time.sleep(2)
    rig.need(restore.poll() is None, "the restore has ended too soon")
    # `nocache` starts the writeback that the kernel would start after 30 s. It uses up no error.
    rig.run(
        "cat /dev/zero >pool/other; for f in disk/out/message*; do dd if=$f iflag=nocache count=0 status=none; done; sleep 2; rm pool/other"
    )
    if rig.VARIANT == "other" and not rig.CONTROL:
        rig.run("sync -f disk", show=True)
    goes_on.set()
    code = restore.wait(60)
    if rig.VARIANT == "resume" and code:
        if rig.CONTROL:
            rig.must("rm -rf disk/out")
        code, _ = rig.run(command + " --overwrite", show=True)
    rig.must("umount disk && mount -o loop pool/image disk")
    wrong = sum(rig.contents(f"disk/out/{name}") != data for name, data in files.items())
    is_marked = os.path.exists("disk/out/EMBERFS-RESTORE-INCOMPLETE")
    rig.must("umount disk")
    return (
        code != 0 or not wrong,
        f"the restore exits with {code}; {wrong} of {len(files)} files are wrong or missing; marker: {is_marked}",
    )


rig.main(case, "mkfs.ext4")
