#!/usr/bin/env python3
"""All of a node's processes are killed at once while an append, a link and a rename on its mount wait for their answers.
Right: a call that fails with anything but EIO has changed nothing, and no call hangs.
Variants: `library`, the callers have the library; `in-turn`, the supervisor dies just before the rest, as under systemd;
`holder`, the holder is killed too. Control: only the supervisor is killed."""

import os
import signal
import time

import rig
from fleet import Fleet, send


def case():
    f = Fleet(4)
    f.volume("v")
    near, far = f"{f.mount(4)}/v", f"{f.mount(1)}/v"
    rig.must(f"cd {far} && mkdir a b c && touch a/old b/old c/box && sync a b c")
    writer, linker, mover = (rig.Process(rig.LIBRARY if rig.VARIANT == "library" else None) for _ in range(3))
    fd = writer.must(f"os.open('{near}/c/box', {os.O_WRONLY | os.O_APPEND | os.O_SYNC})")
    linker.must(f"os.listdir('{near}')"), mover.must(f"os.listdir('{near}')")
    f.deafen(1, 2, 3)  # This only holds the commit back for a moment.
    writer.begin(f"os.write({fd}, b'mail')")
    linker.begin(f"os.link('{near}/a/old', '{near}/a/new')"), mover.begin(f"os.rename('{near}/b/old', '{near}/b/new')")
    time.sleep(0.2)
    victims = [f.process[4].pid] if rig.CONTROL else f.pids(4)
    if rig.VARIANT == "holder" and not rig.CONTROL:
        victims += map(int, rig.must("pgrep -x gate-holder").split())
    send(victims, signal.SIGSTOP)
    if rig.VARIANT == "in-turn":
        send([f.process[4].pid], signal.SIGKILL), time.sleep(0.001)
    send(victims, signal.SIGKILL)
    time.sleep(1), f.heal()
    answers = [process.answer() for process in (writer, linker, mover)]
    rig.until("the volume", lambda: rig.serves(far))
    made = [rig.contents(f"{far}/c/box") == b"mail", os.path.exists(f"{far}/a/new"), os.path.exists(f"{far}/b/new")]
    wrong = [answer == "waiting" or (rig.failed(answer) and answer != "EIO" and is_made) for answer, is_made in zip(answers, made, strict=True)]
    return not any(wrong), f"write, link and rename gave {answers}; made: {made}"


rig.main(case, "etcd etcdctl nft")
