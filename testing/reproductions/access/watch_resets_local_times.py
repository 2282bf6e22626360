#!/usr/bin/env python3
"""An ordinary user's inotify watch makes the node set the times of root's local file to 1970.

On node 2, root has mounted a local file and a local directory on two names in a directory of emberfs. A user, who may change neither,
watches that directory. On node 1, where nothing is mounted, the user touches the two names, which are the user's own there.
Right: the local file and directory keep their times. The control has no watch.
"""

import os
import time

import rig
import users


def case():
    cluster = rig.Dev()
    cluster.volume("v")
    one, two = (f"{cluster.mount(node)}/v/home" for node in (1, 2))
    users.run("os.mkdir(D), os.mkdir(D + '/cache'), open(D + '/settings', 'w')", D=one)
    rig.must(
        f"mkdir -m 700 cache && echo local > settings && chmod 600 settings && "
        f"mount --bind cache {two}/cache && mount --bind settings {two}/settings"
    )

    def times():
        return [int(os.stat(name).st_mtime) for name in ("settings", "cache")]

    before = times()
    if not rig.CONTROL:
        watcher = users.start("print(libc.inotify_add_watch(libc.inotify_init(), D.encode(), 0xfff)), input()", D=two)
        rig.need(watcher.stdout.readline() == "1\n", "no watch")
    time.sleep(2)
    users.run("os.utime(D + '/cache'), open(D + '/settings', 'a').write('more')", D=one)
    rig.eventually(lambda: times() != before, 4)
    return (
        times() == before,
        f"the modification times of root's local file and directory went from {before} to {times()}",
    )


rig.main(case)
