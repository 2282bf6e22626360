#!/usr/bin/env python3
"""A cluster is founded, and a node is enrolled and started, under umask 0.

Right: other users can write to none of their files and directories. The control has umask 022.
"""

import os

import rig


def case():
    os.umask(0o022 if rig.CONTROL else 0)
    cluster = rig.Enrolled()
    for node in 1, 2, 3:
        cluster.enroll(node)
    cluster.start(1, 2, 3)
    found = rig.must(f"find {rig.WORK} -xdev -mindepth 2 '(' -type f -o -type d ')' -perm /022 ! -perm /1000")
    return not found.strip(), f"others can write to: {found.split()[:8]}"


rig.main(case, "etcd")
