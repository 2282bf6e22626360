#!/usr/bin/env python3
"""A home has mode 700, and all below it could be read by anybody. It is lost, and only its Maildir is restored in place.

Right: another user still cannot read the mail. The control restores the whole home.
"""

import os

import rig
from rig import WORK, must

REPO = f"--repo {WORK}/repo --key-file {WORK}/key"


def case():
    cluster = rig.Dev()
    cluster.volume("v")
    v, stranger = f"{cluster.mount(1)}/v", rig.Process()
    os.makedirs(f"{v}/ada/Maildir")
    rig.save(f"{v}/ada/Maildir/message", b"private")
    must(f"chown -R 1000:1000 {v}/ada && chmod 700 {v}/ada")
    stranger.must("os.setuid(65534)")
    read = f"open('{v}/ada/Maildir/message', 'rb').read()"
    rig.need(stranger.ask(read) == "EACCES", "the home is not private")
    must(f"mkdir repo && emberfs backup init {REPO} && emberfs backup run {v} {REPO} && rm -r {v}/ada")
    path = "ada" if rig.CONTROL else "ada/Maildir"
    must(f"emberfs backup restore /v/{path} --into {v}/{path} {REPO}")
    answer = stranger.ask(read)
    return answer == "EACCES", f"the stranger's read gave {answer}, and the home is {must(f'stat -c %u:%a {v}/ada')}"


rig.main(case)
