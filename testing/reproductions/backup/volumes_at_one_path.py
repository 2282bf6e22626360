#!/usr/bin/env python3
"""A path passes from one volume to another. VARIANT is one of:

erase    /mail/ada was a directory of the root volume. /mail becomes a volume, and she is restored into it. She is then erased, and the backups
         from before are pruned. Right: `erase --status` "fails until nothing" has her bytes. The control also backs up the root with --full.
skew     The volume /x is removed, mail arrives in the plain directory, and `backup run` follows. The clock of the server that took the last backup
         of /x is 40 s ahead, which docs/backup.md allows. Right: a restore of /x has the mail. In the control the clocks agree.
"""
import os
import time
import rig
from plant import REPO, Plant, backups, deliver, found_below, say, schedule
from rig import must


def erase(c, top):
    deliver(f"{top}/shared", 30, size=100_000), deliver(f"{top}/mail/ada", 20, size=100_000)
    must(f"emberfs backup run {top} && rm -r {top}/mail/ada && emberfs volume create {top}/mail")
    must(f"emberfs backup restore /mail/ada --into {top}/mail/ada {REPO} && emberfs backup run -r {top}")
    say(f"emberfs erase {top}/mail/ada --yes | head -3")
    must(f"emberfs backup run --full {top}/mail && emberfs backup run {top} {'--full' * rig.CONTROL} && emberfs backup run {top}")
    must(f"emberfs backup prune --keep-last 1 {REPO}")
    is_clear = rig.eventually(lambda: rig.run(f"emberfs erase {top}/mail/ada --status")[0] == 0, 30)
    say(f"emberfs erase {top}/mail/ada --status | head -4")
    size = int(must("du -sb repo/data").split()[0])
    return not is_clear or size < 4e6, f"--status says {'gone' if is_clear else 'not gone'}; the repository has {size / 1e6:.1f} MB, for 3.0 live and 2.0 erased"


def skew(c, top):
    c.volume("x")
    must(f"emberfs backup run -r {top}")
    node = backups("/x")[-1]["node"]
    must(f"cc -shared -fPIC -DSKEW={0 if rig.CONTROL else 40} -o skew.so {rig.HERE.parent}/mail/skew.c")
    c.stop(node)
    os.environ["LD_PRELOAD"] = f"{rig.WORK}/skew.so"
    c.start(node)
    del os.environ["LD_PRELOAD"]
    c.healthy(), time.sleep(1)
    must(f"emberfs backup run {top}/x && emberfs volume remove {top}/x")
    mail = deliver(f"{top}/x/ada", 30)
    say(f"emberfs backup run {top}/x")
    code, _ = say(f"emberfs backup restore /x --into out {REPO}")
    got = found_below("out", mail)
    return got == len(mail), f"exit code {code}: {got} of {len(mail)} messages"


def case():
    c = Plant(tail=schedule()).up()
    return {"erase": erase, "skew": skew}[rig.VARIANT](c, c.mount(1))


rig.main(case, "etcd etcdctl cc")
