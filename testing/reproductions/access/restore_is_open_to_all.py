#!/usr/bin/env python3
"""A restore of a private directory can be read by every local user, while it runs and after it has failed.

Ada's home has mode 700. Her files have the usual 644, so only the home's mode keeps others out. Root restores it as the
runbook says, into a directory that does not exist yet. Meanwhile another user keeps trying to read a file there.
Right: that user never reads it. The control restores the directory above, so that the home is not the restore's top.
VARIANT `in-place` restores into the mount, at the home's own path.
VARIANT `killed` kills the restore midway, and only then lets the other user try.
"""

import os
import subprocess

import rig
import users

READER = r"""
import select
read = set()
while True:
    is_last = select.select([0], [], [], 0.002)[0]
    names = t(os.listdir, D)
    for name in [] if isinstance(names, str) else set(names) - read:
        if t(lambda: open(f"{D}/{name}", "rb").read(7)) == b"private": read.add(name)
    if is_last: break
print(len(read))
"""


def case():
    cluster = rig.Dev()
    cluster.volume("mail")
    home, repo = f"{cluster.mount(1)}/mail/ada", f"--repo {rig.WORK}/repo --key-file {rig.WORK}/key"
    os.mkdir(home, 0o700), os.chown(home, 1001, 1001), rig.must("mkdir -m 1777 tmp")
    users.run(
        "for n in range(2000): open(f'{D}/mbox-{n}', 'wb').write(b'private' + os.urandom(20000))", D=home, limit=90
    )
    rig.need(users.run(READER, 1002, D=home) == "0", "the live home is not private")
    rig.must(f"emberfs backup init {repo} && emberfs backup run {cluster.mount(1)}/mail {repo}")
    path, into = "/mail/ada", f"{rig.WORK}/tmp/ada"
    if rig.VARIANT == "in-place" and not rig.CONTROL:
        os.rename(home, home + ".old")
        into = home
    restored = into
    if rig.CONTROL:
        path, restored = "/mail", into + "/ada"
    command = f"emberfs backup restore {path} --into {into} {repo}"
    if rig.VARIANT == "killed":
        restore = subprocess.Popen(command.split())
        while restore.poll() is None and not (os.path.isdir(restored) and len(os.listdir(restored)) > 200):
            pass
        restore.kill()
        rig.need(restore.wait() <= 0, "the restore failed")
        rig.need_hit(restore.returncode < 0, "the restore ended too soon")
        read = users.run(READER, 1002, D=restored)
    else:
        reader = users.start("print()\n" + READER, 1002, D=restored)
        reader.stdout.readline()
        rig.must(command)
        read = users.result(reader)
    mode = os.stat(restored).st_mode & 0o777
    return int(read) == 0, f"another user read {read} of ada's 2000 files; the restored home now has mode {mode:o}"


rig.main(case)
