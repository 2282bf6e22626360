#!/usr/bin/env python3
"""A second `undelete`.

`advice`: an mbox is removed, made again and removed again. `undelete` of it fails, and says to move aside what has its
name, and to give the command again. Right: that brings back the first mbox. The control names its directory.
`filed`: a removed home is brought back, and a message is renamed into another folder. The user loses one more message.
Right: the second `undelete` of the home brings back only that. The control files nothing.
"""

import os

import rig
from rig import must, run


def case():
    c = rig.Dev()
    c.volume("v")
    home = f"{c.mount(1)}/v/ada"
    must(f"emberfs volume set {c.mount(1)}/v --keep-deleted 1day && mkdir -p {home}/cur {home}/.Work/cur")
    if rig.VARIANT == "advice":
        first = os.urandom(500_000)
        for data in first, b"one delivery":
            rig.save(f"{home}/inbox", data)
            os.unlink(f"{home}/inbox")
        for turn in range(4):
            run(f"emberfs undelete {home}{'' if rig.CONTROL else '/inbox'} --since 1h", show=True)
            if rig.contents(f"{home}/inbox") == first:
                return True, f"the first mbox is back after {turn + 1} commands"
            os.rename(f"{home}/inbox", f"{home}/aside{turn}")
        return False, "the first mbox is not back after 4 commands"
    must(f"cd {home} && echo 1 > cur/1 && echo 2 > cur/2 && cd / && rm -r {home} && emberfs undelete {home} --since 1h")
    if not rig.CONTROL:
        os.rename(f"{home}/cur/1", f"{home}/.Work/cur/1")
    must(f"rm {home}/cur/2 && emberfs undelete {home} --since 1h", show=True)
    count = len(os.listdir(f"{home}/cur") + os.listdir(f"{home}/.Work/cur"))
    return count == 2, f"2 messages have {count} names"


rig.main(case)
