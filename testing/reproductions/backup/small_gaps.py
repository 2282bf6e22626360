#!/usr/bin/env python3
"""Three small cases of `undelete` and `erase`.

VARIANT `shadowed`: a directory is removed, and a file of the same name is made and removed.
  Right: `undelete` brings the directory's message back, or says that it left something out, or fails.
  The control gives the file another name.
VARIANT `bytes`: a home has a name that is not UTF-8.
  Right: `erase` removes it, and no restore brings it back. The control uses a name in UTF-8.
VARIANT `renamed`: a user is erased, the directory above is renamed, and the volume is backed up.
  Right: a restore of all volumes does not call that sound backup unreadable. The control does not rename.
"""

import json
import os

import rig
from rig import must, run


def shadowed(top, v, repo):
    name = "other" if rig.CONTROL else "box"
    must(
        f"emberfs volume set {v} --keep-deleted '1 day' && mkdir -p {v}/ada/box && cd {v}/ada && "
        f"echo message > box/m && rm -r box && echo x > {name} && rm {name}"
    )
    code, said = run(f"emberfs undelete {v}/ada --since 1h --json 2>/dev/null", show=True)
    back = len(must(f"find {v}/ada -name m").split())
    skipped = len(json.loads(said)["skipped"]) if code == 0 else 0
    return bool(
        back or skipped or code
    ), f"{back} of 1 messages back, {skipped} paths reported as skipped, exit code {code}"


def odd_bytes(top, v, repo):
    home = v + (r"/$'j\xc3\xb6rg'" if rig.CONTROL else r"/$'j\xf6rg'")
    must(f"mkdir {home} && echo message > {home}/m && emberfs backup run {v} {repo}")
    code, _ = run(f"emberfs erase --yes {home} {repo}", show=True)
    left = int(must(f"emberfs backup restore /v --into out {repo} >/dev/null 2>&1 && find out {v} -name m | wc -l"))
    return code == 0 and not left, f"{left} copies of the message are left, and erase exited with {code}"


def renamed(top, v, repo):
    must(
        f"emberfs backup run --recursive {top} {repo} && mkdir -p {v}/site/ada/cur && "
        f"echo message > {v}/site/ada/cur/m && emberfs erase --yes {v}/site/ada {repo}"
    )
    if not rig.CONTROL:
        os.rename(f"{v}/site", f"{v}/site2")
    must(f"emberfs backup run {v} {repo} && emberfs backup verify {repo}")
    report = json.loads(must(f"emberfs backup restore / --into out --json {repo} 2>notes"))
    print(must("cat notes; find out -path '*/ada*'"))
    broken = sum(not it["whole"] for it in report["maybe_moved"])
    return not broken, f"{broken} volumes with sound backups are reported as not read in full"


def case():
    c = rig.Dev()
    c.volume("v")
    repo = f"--repo {rig.WORK}/repo --key-file {rig.WORK}/key"
    must(f"mkdir repo && emberfs backup init {repo}")
    return {"shadowed": shadowed, "bytes": odd_bytes, "renamed": renamed}[rig.VARIANT](
        c.mount(1), f"{c.mount(1)}/v", repo
    )


rig.main(case)
