#!/usr/bin/env python3
"""The nodes run as uid 900, with the capabilities that deploy.md lists. Ada's mail belongs to uid 5000.
`admin`: root, and then the node's user, try `status`, a restore in place, and `erase`.
`library`: ada writes a message under `emberfs exec`.

Right: "root and the node's own user can administer it", so one of them can restore and erase a mailbox.
The library serves her calls. In the control the nodes run as root.
"""

import os

import rig
from rig import CONTROL, VARIANT, WORK, must, say

REPO = f"--repo {WORK}/repo --key-file {WORK}/key"
CAPABILITIES = "+sys_admin,+sys_ptrace,+dac_override"


def as_user(uid):
    return f"setpriv --reuid {uid} --regid {uid} --clear-groups"


def case():
    cluster, uid = rig.Enrolled(), 0 if CONTROL else 900
    wrapper = "" if CONTROL else f"{as_user(uid)} --inh-caps {CAPABILITIES} --ambient-caps {CAPABILITIES}"
    must(f"emberfs backup init {REPO}")
    for n in 1, 2, 3:
        cluster.enroll(n)
    for n in 1, 2, 3:
        with cluster.config(n).open("a") as config:
            config.write(f'\n[backup]\nrepo = "{WORK}/repo"\nkey_file = "{WORK}/key"\ninterval_s = 0\n')
    must(f"mkdir m1 m2 m3 data1 data2 data3 && chown -R {uid}:{uid} m? data? cluster repo key && chown {uid} .")
    for n in 1, 2, 3:
        rig.spawn(f"{wrapper} emberfs node --config {cluster.config(n)}", f"node{n}")
    rig.until("a healthy cluster", lambda: not rig.run(f"{wrapper} emberfs status --cluster {cluster.mount(1)}")[0])
    v = f"{cluster.mount(1)}/v"
    must(f"{wrapper} emberfs volume create --primary 1 --replicas 2,3 {v} && mkdir {v}/ada")
    [rig.save(f"{v}/ada/m{n}", b"mail") for n in range(3)]
    must(f"chown -R 5000:5000 {v}/ada && {as_user(uid)} emberfs backup run {v}")

    if VARIANT == "library":
        must(f"{as_user(5000)} emberfs exec sh -c 'cat {v}/ada/m0 >{v}/ada/copy; cat {v}/ada/copy >/dev/null'")
        lines = say(f"{as_user(uid)} emberfs status {v}")[1].splitlines()
        fallbacks = [it for it in lines if "fell back" in it]
        return not fallbacks, "".join(fallbacks) or "the library serves her"

    def by_either(words):
        return [say(f"{as_user(it)} emberfs {words}")[0] == 0 for it in sorted({0, uid})]

    roots_status = by_either(f"status {v}")[0]
    must(f"rm {v}/ada/m0")
    is_restored = any(by_either(f"backup restore /v/ada --into {v}/ada --overwrite {REPO}"))
    is_restored = is_restored and os.stat(f"{v}/ada/m0").st_uid == 5000
    is_erased = any(by_either(f"erase --yes --already-removed {v}/ada"))
    figure = f"root's status works: {roots_status}; somebody can restore: {is_restored}; or erase: {is_erased}"
    return roots_status and is_restored and is_erased, figure


rig.main(case, "etcd etcdctl setpriv")
