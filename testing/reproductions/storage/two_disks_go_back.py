#!/usr/bin/env python3
"""Node 3 is down, and nodes 1 and 2 confirm a message. They are stopped, and get back images of their disks from before it. etcd is sound.

killed:    they are killed 12 s after the message, in place of the stop.
torn:      as `killed`, but their disks are kept, and both journals are zeroed from the message on. It has been digested by then, which no node can know.
unchecked: on the images, they first start and stop twice while etcd is down.
resized:   the images are of stopped nodes, which then get another `journal_mb`.
undone:    once the loss has been reported, they get their latest disks back.

Right: the volume does not serve, and `status` asks for `accept-loss`. After that it has the earlier mail. With its latest disks it has all.
Control: the disks are kept. Then no node takes its journal for behind, and the message is there.
"""

import signal
import time
from pathlib import Path

import rig
from fleet import Fleet, send
from images import MESSAGE, copy_disks
from rig import CONTROL, VARIANT, must, run, until


def take_images(f):
    if VARIANT == "resized":
        f.stop(1, 2, 3), copy_disks("data", "image")
        must("sed -i 's/^journal_mb = .*/journal_mb = 48/' cluster/node/*/config.toml")
        f.start(1, 2, 3), until("a healthy cluster", f.is_well), f.stop(3)
        return
    f.stop(3), time.sleep(2)
    pids = f.pids(1) + f.pids(2)
    send(pids, signal.SIGSTOP), copy_disks("data", "image"), send(pids, signal.SIGCONT)


def tear(journal):
    contents = journal.read_bytes()
    start = contents.index(MESSAGE) // 4096 * 4096
    journal.write_bytes(contents[:start].ljust(len(contents), b"\0"))


def case():
    f = Fleet(3)
    f.volume("v")
    rig.save("m1/v/early", b"early")
    take_images(f)
    until("the volume", lambda: rig.serves("m1/v"))
    rig.save("m1/v/message", MESSAGE)
    if VARIANT in ("killed", "torn"):
        time.sleep(12), f.kill(1, 2)
    else:
        f.stop(1, 2)
    copy_disks("data", "latest")
    if VARIANT == "torn" and not CONTROL:
        for n in 1, 2:
            tear(next(it for it in Path(f"data{n}").rglob("journal") if it.is_file()))
    elif not CONTROL:
        copy_disks("image", "data")
    if VARIANT == "unchecked":
        f.stop_etcd()
        for _ in range(2):
            f.start(1, 2, 3), until("the daemons", lambda: all(run(f"emberfs status m{n}")[0] in (1, 2) for n in f.nodes))
            time.sleep(2), f.stop(1, 2, 3)
        f.start_etcd()
    f.start(1, 2, 3)

    def is_reported():
        return any("accept-loss" in run(f"emberfs status m{n}")[1] for n in f.nodes)

    until("an outcome", lambda: f.is_well() or is_reported())
    if CONTROL or not is_reported():
        found, alarms = rig.contents("m1/v/message"), sum(f.log(n).count("has gone back") for n in f.nodes)
        return CONTROL and found == MESSAGE and not alarms, f"healthy, with {alarms} alarms, and the message is {found}"
    if rig.serves("m1/v"):
        return False, "the volume serves although a loss is reported"
    if VARIANT == "undone":
        f.stop(1, 2), copy_disks("latest", "data"), f.start(1, 2)
    else:
        for top in "m1", "m1/v":
            until(f"the loss in {top} to be accepted", lambda top=top: run(f"emberfs accept-loss --yes {top}")[0] == 0)
    is_well = rig.eventually(f.is_well, 30)
    found = [rig.contents(f"m1/v/{name}") for name in ("early", "message")]
    is_right = found[0] == b"early" and (VARIANT != "undone" or found[1] == MESSAGE)
    return is_well and is_right, f"the loss is reported; afterwards healthy: {is_well}, with {found}"


rig.main(case, "etcd etcdctl nft nsenter")
