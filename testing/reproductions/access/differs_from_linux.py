#!/usr/bin/env python3
"""Three small ways in which permissions differ from a local file system. Right is what tmpfs gives.

VARIANT `chown`: chown(-1, -1) by the owner leaves the set-user-id bit. The control names the owner.
VARIANT `setgid`: a write, a truncation or an fallocate by a user outside the file's group leaves the set-group-id bit
of a file that its group may not run. The control's group may run it.
VARIANT `rename`: under the library, a rename from or into a closed directory gives ENOENT for EACCES. The control has no library.
"""

import rig
import users

CASES = {
    "chown": (
        "touch f && chown 1001 f && chmod 4755 f",
        "os.chown('f', 1001 if CONTROL else -1, -1), print(oct(os.stat('f').st_mode & 0o7777))",
    ),
    "setgid": (
        "touch 0 1 2 && chmod " + ("2676" if rig.CONTROL else "2666") + " 0 1 2",
        "a, b, c = (os.open(n, os.O_WRONLY) for n in '012')\nos.write(a, b'x'), os.ftruncate(b, 5), os.posix_fallocate(c, 0, 5)\n"
        "print(*(oct(os.stat(n).st_mode & 0o7777) for n in '012'))",
    ),
    "rename": (
        "mkdir -m 700 closed",
        "print(t(os.rename, 'absent', 'closed/f'), t(os.rename, 'closed/f', 'absent/f'))",
    ),
}


def case():
    cluster = rig.Dev()
    cluster.volume("v")
    prepare, code = CASES[rig.VARIANT or "chown"]
    env = rig.LIBRARY if rig.VARIANT == "rename" and not rig.CONTROL else {}
    answers = []
    for directory in f"{cluster.mount(1)}/v/d", f"{rig.WORK}/d":
        rig.must(f"mkdir -m 777 {directory} && cd {directory} && {prepare}")
        answers.append(users.run("os.chdir(D)\n" + code, env=env, D=directory, CONTROL=rig.CONTROL))
    return answers[0] == answers[1], "emberfs gives {}, and tmpfs {}".format(*answers)


rig.main(case)
