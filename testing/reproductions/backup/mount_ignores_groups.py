#!/usr/bin/env python3
"""A user's home is below a directory with mode 750, to whose group she belongs. The home's backups are mounted with
--allow-users.

Right: she can read her own mail there, as she could at the time of the backup.
In the control that group is her first one, and not a supplementary one.
"""

import rig
from plant import REPO, Plant, browse, deliver, schedule
from rig import CONTROL, must, say

ADA = "setpriv --reuid 1000 " + ("--regid 8 --clear-groups" if CONTROL else "--regid 1000 --groups 8")


def case():
    c = Plant(tail=schedule()).up()
    c.volume("v")
    domain = f"{c.mount(1)}/v/example.org"
    deliver(f"{domain}/ada", 1)
    must(f"chown -R 1000:1000 {domain}/ada && chmod 700 {domain}/ada && chown 0:8 {domain} && chmod 750 {domain}")
    must(f"{ADA} wc -c {domain}/ada/m0")
    c.back_up("/v")
    browse(REPO, "/v/example.org/ada", "--allow-users")
    code, text = say(f"{ADA} wc -c history/latest/m0")
    return code == 0, f"she reads the live message, and in the backups gets: {text}"


rig.main(case, "etcd etcdctl setpriv")
