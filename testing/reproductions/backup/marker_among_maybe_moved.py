#!/usr/bin/env python3
"""A restore that exits with 0 puts an old marker into EMBERFS-MAYBE-MOVED, and so spoils every later backup of the root volume.

A restore of /gone/ada in place fails at a quota, and a backup catches its marker. The operator gives that home up.
He removes its volume with --skip-backup.
Later he restores the volume /to in place. Right: the site's next backups verify and restore, as no restore is unfinished.
In the control the first restore does not fail.
"""

import rig
from plant import REPO, say
from rig import CONTROL, must


def case():
    c = rig.Dev(journal_mb=32)
    c.volume("to", "gone")
    top, backup = c.mount(1), lambda words: f"emberfs backup {words} {REPO}"
    must(f"mkdir {top}/gone/ada && echo s > {top}/gone/ada/small && head -c 4M /dev/urandom > {top}/gone/ada/large && echo x > {top}/to/x")
    must(f"{backup('init')} && {backup(f'run -r {top}')} && rm -r {top}/gone/ada")
    CONTROL or must(f"emberfs volume set {top}/gone --quota-bytes 2M")
    rig.need(bool(say(backup(f"restore /gone/ada --into {top}/gone/ada"))[0]) != CONTROL, "the first restore")
    must(f"{backup(f'run {top}/gone')} && rm -r {top}/gone/ada && emberfs volume remove --skip-backup {top}/gone && {backup(f'run {top}')}")
    must(f"rm {top}/to/x")
    rig.need(say(backup(f"restore /to --into {top}/to"))[0] == 0, "the second restore")
    must(backup(f"run -r {top}"))
    code, said = say(backup("restore / --into out"))
    return code == 0, f"a restore of the next backup exits with {code}: {said.splitlines()[-1][:260]}"


rig.main(case)
