#!/usr/bin/env python3
"""Two users have one message by a hard link, as Dovecot delivers to several recipients. Both users are erased.

Right: no path has the message, and `undelete` cannot bring it back. So it leaves the trash, and a full
backup that is taken afterwards does not hold its bytes.
The control gives each user a copy instead of a link.
"""

import os

import rig
from rig import must, run

SIZE = 3_000_000


def case():
    c = rig.Dev()
    c.volume("v")
    v, repo = f"{c.mount(1)}/v", f"--repo {rig.WORK}/repo --key-file {rig.WORK}/key"
    keep = f"emberfs volume set {v} --keep-deleted '90 days'"
    must(f"mkdir -p repo {v}/ada/cur {v}/bob/cur && emberfs backup init {repo} && {keep}")
    rig.save(f"{v}/ada/cur/m", os.urandom(SIZE))
    must(f"{'cp' if rig.CONTROL else 'ln'} {v}/ada/cur/m {v}/bob/cur/m && emberfs backup run {v} {repo}")
    for user in ("ada", "bob", "ada", "bob"):
        print(
            *[
                it
                for it in must(f"emberfs erase --yes {v}/{user} {repo}").splitlines()
                if "stay," in it or "Erased" in it
            ]
        )
    run(f"emberfs undelete {v} --since 1h")
    rig.need(not must(f"find {v} -type f"), "undelete brought a file back")
    must(f"emberfs backup run --full {v} {repo} && emberfs backup prune /v --keep-last 1 {repo}")

    def is_clear():
        return all(run(f"emberfs erase --status {v}/{it} {repo}")[0] == 0 for it in ("ada", "bob"))

    status = "says that nothing remains" if rig.eventually(is_clear, 15) else "still fails"
    print(run(f"emberfs erase --status {v}/bob {repo}")[1].split("Not covered")[0] + must(keep))
    held = int(must("du -sb repo").split()[0])
    return held < SIZE // 2, f"the repository holds {held} bytes for an empty volume, and --status {status}"


rig.main(case)
