#!/usr/bin/env python3
"""Damage in a directory repository goes unreported.

`reuse`: one bit of each stored pack is flipped, and three more backups are taken. There are more packs than backups.
Right: if the last `backup run` succeeds, its backup restores every file.
`manifest`: the manifest of the second of three backups is lost. Nothing was ever pruned.
Right: `verify` fails.
Control: the repository is not damaged. Then the restore, or `verify`, must succeed.
"""

import os
from pathlib import Path

from rig import CONTROL, VARIANT, WORK, Dev, main, must, need, restore, run, save


def objects(kind):
    return {path for path in Path(WORK, "repo", kind).rglob("*") if path.is_file()}


def reuse(top, repo):
    files = {f"mail{n}": os.urandom(1 << 20) for n in range(64)}
    for name, data in files.items():
        save(f"{top}/{name}", data)
    must(f"emberfs backup run {repo} {top}")
    need(restore(repo, files) == (0, len(files)), "the first backup is bad")
    packs = [path for path in objects("data") if path.stat().st_size > 1 << 20]
    need(len(packs) > 3, "the backup has too few packs")
    for pack in [] if CONTROL else packs:
        data = bytearray(pack.read_bytes())
        data[len(data) // 2] ^= 1
        pack.write_bytes(data)
    for n in range(3):
        files[f"later{n}"] = os.urandom(4000)
        save(f"{top}/later{n}", files[f"later{n}"])
        code, _ = run(f"emberfs backup run {repo} {top}", show=True)
    restored, right = restore(repo, files, "--keep-going")
    is_right = (restored, right) == (0, len(files)) or (code != 0 and not CONTROL)
    return (
        is_right,
        f"the third later backup exited with {code}, and {right} of {len(files)} files could be restored from it",
    )


def manifest(top, repo):
    made = []
    for n in range(3):
        older = objects("manifests")
        save(f"{top}/mail", b"version %d" % n)
        must(f"emberfs backup run {repo} {top}")
        made.append({path for path in objects("manifests") - older if path.stat().st_size})
    need(len(made[1]) == 1, "the second manifest was not found")
    if not CONTROL:
        made[1].pop().unlink()
    code, _ = run(f"emberfs backup verify {repo}", show=True)
    return (code == 0) == CONTROL, f"with {0 if CONTROL else 1} of 3 backups lost, verify exited with {code}"


def case():
    top, repo = Dev().mount(1), f"--repo {WORK}/repo --key-file {WORK}/key"
    must(f"emberfs backup init {repo}")
    return {"reuse": reuse, "manifest": manifest}[VARIANT](top, repo)


main(case)
