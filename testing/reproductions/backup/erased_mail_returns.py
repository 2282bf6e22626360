#!/usr/bin/env python3
"""Ada's home is moved from /old to /new, and /old is removed, which takes its last backup. `prune` keeps only that one.
She is then erased at both paths, as the runbook says. The cluster is restored.

Right (docs/backup.md): the contents are gone from restores "when the command returns", and `--status` fails while a backup has them.
The control does not prune, so a backup of /old still has her in its tree.
"""
import rig
from plant import Plant, REPO, deliver, found_below, say, schedule
from rig import must


def case():
    c = Plant(tail=schedule()).up()
    c.volume("old", "new")
    top = c.mount(1)
    mail = deliver(f"{top}/old/ada", 30)
    must(f"emberfs backup run -r {top} && mv {top}/old/ada {top}/new/ && emberfs volume remove {top}/old")
    rig.CONTROL or must(f"emberfs backup prune /old --keep-last 1 {REPO}")
    must(f"emberfs erase {top}/new/ada --yes")
    print(must(f"emberfs erase {top}/old/ada --yes --already-removed")[:300])
    is_clear = rig.eventually(lambda: rig.run(f"emberfs erase {top}/old/ada --status")[0] == 0, 10)
    code, _ = say(f"emberfs backup restore / --into out {REPO} && find out -name m0")
    got = found_below("out", mail)
    return not got, f"exit code {code}: {got} of {len(mail)} erased messages are restored, and --status says that they are {'gone' if is_clear else 'not gone'}"


rig.main(case, "etcd etcdctl")
