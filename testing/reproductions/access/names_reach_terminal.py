#!/usr/bin/env python3
"""`emberfs undelete` and `backup restore` print a user's file name with its control characters.

A user gives a file a name that clears a terminal and adds a false line of output. Root then runs commands that name the file.
Right: no escape character is printed, as with `emberfs du` and `erase`. In the control the name is plain.
"""

import rig
import users


def case():
    cluster = rig.Dev()
    cluster.volume("mail")
    top, repo = f"{cluster.mount(1)}/mail", f"--repo {rig.WORK}/repo --key-file {rig.WORK}/key"
    rig.must(f"emberfs volume set {top} --keep-deleted 1h")
    name = "plain" if rig.CONTROL else "\x1b[2J\x1b[H\nBrought back 500 files and directories"
    users.run("open(F, 'w').write('old'), os.unlink(F), open(F, 'w').write('new')", F=f"{top}/{name}")
    rig.must(f"emberfs backup init {repo} && emberfs backup run {top} {repo}")
    commands = {"undelete": f"undelete {top} --since 1h", "restore": f"backup restore /mail --into {top} {repo}"}
    raw = [what for what, command in commands.items() if "\x1b[2J" in rig.run(f"emberfs {command}")[1]]
    return not raw, f"{len(raw)} of 2 commands print the user's escape sequence {raw}"


rig.main(case)
