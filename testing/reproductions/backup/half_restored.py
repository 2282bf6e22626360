#!/usr/bin/env python3
"""A restore of /v/site in place is killed.

`below`, `above`: the volume is backed up, as the schedule would. /v/site/ada, or /v, is then restored elsewhere.
Right (docs/backup.md): "A backup of a half-restored directory does not pass for that directory."
`unmark`: the first attempt's marker is removed, as its refusal advises, and the command is given with --overwrite.
Right: the directory is as in the backup, with its owner and no other names.
`upgrade`: the first attempt is made by the programs in OLD_BINARIES. Right: as for `unmark`, or a refusal.
The control lets the first restore end.
"""

import os

import rig
from rig import WORK, must, run

REPO = f"--repo {WORK}/repo --key-file {WORK}/key"


def case():
    c = rig.Dev()
    c.volume("v")
    top = f"{c.mount(1)}/v"
    home = f"{top}/site/ada"
    os.makedirs(home)
    mail = {f"m{n}": os.urandom(1 << 20) for n in range(48)}
    for name, data in mail.items():
        rig.save(f"{home}/{name}", data)
    must(f"chown -R 1000:1000 {home} && chmod 700 {home}")
    must(f"emberfs backup init {REPO} && emberfs backup run {top} {REPO} && rm -r {home}")
    path = "/v/site" if rig.VARIANT in ("below", "above") else "/v/site/ada"
    line = f"emberfs backup restore {path} --into {c.mount(1)}{path} {REPO}"
    first = rig.spawn(f"{os.environ['OLD_BINARIES']}/{line}" if rig.VARIANT == "upgrade" else line, "restore")
    if not rig.CONTROL:
        while first.poll() is None and not (os.path.isdir(home) and len(os.listdir(home)) > 3):
            pass
        first.kill()
    rig.need((first.wait() == 0) == rig.CONTROL, "the restore ended otherwise than planned")

    if rig.VARIANT in ("below", "above"):
        must(f"emberfs backup run {top} {REPO}")
        asked, found = ("/v/site/ada", "out") if rig.VARIANT == "below" else ("/v", "out/site/ada")
        code, _ = run(f"emberfs backup restore {asked} --into out {REPO}", show=True)
        back = sum(rig.contents(f"{found}/{name}") == data for name, data in mail.items())
        return code != 0 or back == len(mail), f"exit code {code}, with {back} of {len(mail)} messages"
    if rig.VARIANT == "unmark":
        must(f"rm -f {home}/EMBERFS-RESTORE-INCOMPLETE")
    code, _ = run(f"{line} --overwrite", show=True)
    extra, it = sorted(set(os.listdir(home)) - set(mail)), os.stat(home)
    is_right = code != 0 or (it.st_uid == 1000 and not extra)
    return is_right, f"exit code {code}; the home has uid {it.st_uid}, mode {it.st_mode & 0o777:o} and {len(extra)} other names {extra[:1]}"


rig.main(case)
