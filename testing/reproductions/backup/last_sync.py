#!/usr/bin/env python3
"""docs/migration.md, "Finish". Ada has moved in. A slow delivery then lands on the old server, and she works on emberfs. The guide's `finish_user` follows, twice.
VARIANT is one of ACTIONS, and by default all are run. In the control she does nothing.
A pipe stands in for ssh, and doveadm runs without a userdb. Right: the late message arrives once and whole, and nothing else changes.
"""
import os
import rig
from plant import Plant
from rig import must, run

GUIDE = (rig.PROJECT / "docs/migration.md").read_text()
FINISH = "\n".join(line for line in GUIDE.split("## Finish")[1].splitlines() if line.startswith("    "))
ACTIONS = {
    "nothing": [],
    "expunge": ["expunge mailbox INBOX subject m1"],
    "flag": [r"flags add '\Seen' mailbox INBOX subject m1"],
    "unflag": [r"flags remove '\Flagged' mailbox INBOX subject m2"],
    "move": ["move Work mailbox INBOX subject m1"],
    "delete": ["mailbox delete -s Work"],
    "rename": ["mailbox rename -s Work Job"],
    "receive": ["save <<<'Subject: fresh'"],
    "popped": ["save <<<'Subject: fresh'", "expunge mailbox INBOX subject fresh"],
    "filed": ["save <<<'Subject: fresh'", "move Work mailbox INBOX subject fresh"],
    "archive": ["mailbox rename Work Job", "mailbox create Work", "save -m Work <<<'Subject: fresh'"],
    "remake": ["mailbox delete Work", "mailbox create Work", "save -m Work <<<'Subject: fresh'"],
}


def case():
    c, wrong = Plant().up(), []
    c.volume("v"), must("mkdir -m 1777 old")
    for name in [rig.VARIANT] if rig.VARIANT else ACTIONS:
        homes = {"old": f"{rig.WORK}/old/{name}", "new": f"{c.mount(1)}/v/{name}"}
        for side, home in homes.items():
            os.mkdir(home), os.chown(home, 65534, 65534)
            open(f"{side}.conf", "w").write(f"mail_location = maildir:{home}/Maildir\nmmap_disable = yes\nssl = no\nstats_writer_socket_path =\nbase_dir = {rig.WORK}/old\n")
        user = "setpriv --reuid 65534 --regid 65534 --clear-groups env USER=ada DOVECOT_HOSTNAME=old DOVECOT_HOSTDOMAIN=old"
        remote = f"env -i DOVECOT_HOSTNAME=new DOVECOT_HOSTDOMAIN=new HOME={homes['new']} USER=ada {rig.WORK}/bin/emberfs exec /usr/bin/doveadm -c {rig.WORK}/new.conf"
        old, new = f"{user} HOME={homes['old']} doveadm -c {rig.WORK}/old.conf", f"{user} {remote}"
        def listing(side):
            return must(f"{side} -f tab fetch 'mailbox uid hdr.subject flags' all | sed 's/ *.Recent//' | tail -n +2 | sort").splitlines()
        sync = f"{old} sync -1 -- {remote} dsync-server"
        must(f"{old} mailbox create -s Work && for m in m1 m2 m3; do {old} save <<<\"Subject: $m\"; {old} save -m Work <<<\"Subject: w$m\"; done")
        must(rf"{old} flags add '\Flagged' mailbox INBOX subject m2"), must(sync), must(sync), must("sleep 1.1")
        rig.need(listing(old) == listing(new), "the move has failed")
        must(f"{old} -f tab fetch 'mailbox uid guid flags' all >ada.moved")
        [must(f"{new} {it}") for it in ACTIONS["nothing" if rig.CONTROL else name]]
        must(f"{old} save <<<'Subject: late'")
        stubs = f'doveadm() {{ {old} "${{@:1:3}}" "${{@:6}}"; }}; ssh() {{ {new} save; }}'
        before = {it.strip() for it in listing(new)}
        code, text = run(f"{stubs}\n{FINISH}\n{FINISH}", env={"HOME": rig.WORK})
        is_whole = len({must(f"{side} fetch text subject late | md5sum") for side in (old, new)}) == 1
        after = {it.strip() for it in listing(new)}
        print(name, code, text[:300], "gone", before - after, "new", after - before)
        if code or not is_whole or before - after or ["late" in it for it in after - before] != [True]:
            wrong.append(f"{name}: exit code {code}, gone {sorted(before - after)}, new {sorted(after - before)}")
    return not wrong, "; ".join(wrong) or "only the late message was added"


rig.main(case, "etcd etcdctl doveadm setpriv")
