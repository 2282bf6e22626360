#!/usr/bin/env python3
"""The primary is cut off while an exact restore on its own node replaces files, so unsynced writes and renames are lost.

Right: each name has its old contents or the backup's, no old contents are gone, the restore succeeds only if all is
back, and a second attempt finishes it. The control has no fault.
"""

import glob
import os
import subprocess
import time

import rig
from rig import contents, must, run

REPO = "--repo repo --key-file key"
FILES = 2000
FILL = "emberfs exec --defer -- python3 -c \"for n in range({1}): open(f'{0}/{{n}}', 'w').write(f'{2} {{n}}')\""


def case() -> tuple[bool, str]:
    c = rig.Dev()
    c.volume("v")
    near, far = f"{c.mount(1)}/v", f"{c.mount(3)}/v"
    must(f"{FILL.format(near, FILES, 'good')} && emberfs backup init {REPO} && emberfs backup run {near} {REPO}")
    restore, faults, codes = f"emberfs backup restore /v --exact --into {near} {REPO}", [], []
    for attack, share in enumerate([0.05, 0.4, 0.8]):
        must(f"emberfs volume move {near} --to 1 && rm -rf {near}/EMBERFS-SET* && {FILL.format(near, FILES, attack)}")
        process = subprocess.Popen(restore.split(), stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        while process.poll() is None and len(glob.glob(f"{far}/EMBERFS-SET*/*")) < share * FILES:
            time.sleep(0.002)
        if not rig.CONTROL:
            c.fault("cut 1")
            rig.until("a takeover", lambda: c.locate(3, "v")["primary"] != 1)
            c.fault("heal 1")
        codes.append(process.wait(60))
        rig.until("a healthy cluster", lambda: c.is_healthy(1, "--cluster"))
        for is_done in codes[-1] == 0, True:
            aside = {contents(path) for path in glob.glob(f"{far}/EMBERFS-SET*/*")}
            for n in range(FILES):
                found, good, old = contents(f"{far}/{n}"), f"good {n}".encode(), f"{attack} {n}".encode()
                if not (found == good or (not is_done and found in (old, None))) or not (found == old or old in aside):
                    faults.append(f"{n} has {found!r}")
            if is_done and os.path.exists(f"{far}/EMBERFS-RESTORE-INCOMPLETE"):
                faults.append("the marker stays")
            faults += ["the next attempt fails"] * bool(run(restore, show=True)[0])
    return not faults, f"the restores exit with {codes}, and leave {len(faults)} faults {faults[:3]}"


rig.main(case)
