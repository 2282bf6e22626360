#!/usr/bin/env python3
"""docs/migration.md as printed: `move_user` and `finish_user`, for a user who has a folder "Most Recent". Nothing arrives late.

Right: `finish_user` changes nothing. The control calls the folder "Most Wanted".
A pipe stands in for ssh, and doveadm runs without a userdb.
"""

import os
import re
from pathlib import Path

import rig
from rig import WORK, must, run

GUIDE = rig.PROJECT / "docs/migration.md"


def case():
    c = rig.Dev()
    c.volume("v")
    homes = {"old": f"{WORK}/old/ada", "new": f"{c.mount(1)}/v/ada"}
    must("mkdir -m 1777 old stubs && echo 'ada:{PLAIN}x::::::' >users")
    for side, home in homes.items():
        os.mkdir(home), os.chown(home, 65534, 65534)
        Path(f"{side}.conf").write_text(
            f"mail_location = maildir:{home}/Maildir\nmmap_disable = yes\nssl = no\nstats_writer_socket_path =\nbase_dir = {WORK}/old\n"
        )
    stubs = {
        # Runs the real doveadm as the user, without `-u ada`.
        "doveadm": f"""a=(); while (($#)); do if [ "$1" = -u ]; then shift; [ "${{a[0]}}" = sync -a ${{#a[@]}} = 2 ] && a+=(--); else a+=("$1"); fi; shift; done
            s=${{SIDE:-old}}; h={homes['old']}; [ $s = new ] && h={homes['new']}; [ $UID = 0 ] && u='setpriv --reuid 65534 --regid 65534 --clear-groups'
            exec $u env USER=ada HOME=$h DOVECOT_HOSTNAME=$s DOVECOT_HOSTDOMAIN=$s /usr/bin/doveadm -c {WORK}/$s.conf "${{a[@]/#ssh/{WORK}/stubs/ssh}}" """,
        "ssh": f"""shift; case "$*" in *locate*) echo '"primary":1';; *) exec env -i PATH={WORK}/stubs:{WORK}/bin:/usr/bin SIDE=new bash -c "$*";; esac""",
    }
    for name, text in stubs.items():
        Path(f"stubs/{name}").write_text(f"#!/bin/bash\n{text}\n"), os.chmod(f"stubs/{name}", 0o755)
    env = {"PATH": f"{WORK}/stubs:{os.environ['PATH']}", "HOME": WORK}
    folder = "Most Wanted" if rig.CONTROL else rig.VARIANT or "Most Recent"
    must(f"doveadm mailbox create -s '{folder}' && doveadm save <<<'Subject: inbox'", env=env)
    must(f"for i in 1 2 3 4 5; do echo \"Subject: m$i\" >'{homes['old']}/Maildir/.{folder}'/cur/$i.M$i.old:2,S; done")
    must(f"chown -R 65534 {homes['old']} && doveadm search all", env=env)
    move, finish = (
        "\n".join(re.findall("(?m)^    .*", part)).replace("/etc/dovecot/users", f"{WORK}/users")
        for part in GUIDE.read_text().split("## Move a user")[1].split("## Finish")
    )

    def listing():
        return must("SIDE=new doveadm -f tab fetch 'mailbox uid hdr.subject' all", env=env, show=True).splitlines()[1:]

    code, said = run(move, env=env, show=True)
    if code:
        rig.need(len(listing()) == 6, said)
        return False, "move_user fails, although both sides have the same mail"
    before = listing()
    code, _ = run(finish, env=env)
    after = listing()
    return (code, after) == (0, before), f"finish_user exits with {code}; {len(before)} messages before, {len(after)} after"


rig.main(case, "doveadm setpriv")
