#!/usr/bin/env python3
"""`emberfs init` is given two sites, one of them spelt in two ways.

Variant "case": east and East. Variant "comma": a list with commas, so that one name is "east,".
Right: it is refused or warned of, as two sites are. Otherwise every volume has two copies in one site.
Control: both are spelt "east".
"""

import rig

SERVERS = {
    "case": "127.0.0.1:7401@a@east 127.0.0.1:7402@b@East 127.0.0.1:7403@c@west",
    "comma": "127.0.0.1:7401@a@west, 127.0.0.1:7402@b@east, 127.0.0.1:7403@c@east",
}


def case():
    rig.start_etcd("etcd", "http")
    servers = SERVERS[rig.VARIANT].lower().replace(",", "") if rig.CONTROL else SERVERS[rig.VARIANT]
    code, said = rig.run(f"emberfs init --dir cluster --etcd http://127.0.0.1:2379 {servers}", show=True)
    is_noticed = code != 0 or "east" in said.lower()
    return is_noticed, f"`init` exits with {code}, and {'notices' if is_noticed else 'takes two sites for three'}"


rig.main(case, "etcd etcdctl")
