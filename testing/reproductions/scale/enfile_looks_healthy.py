#!/usr/bin/env python3
"""One ordinary user fills the node's table of open files. The mail user then gets ENFILE, and nothing tells the operator.

Right: the mail user can open 2,000 files, and the node's log tells of the other's refusals.
Control: the first user opens 28,000 files, not 280,000.
"""

import re

import rig


def opener(uid, path, count):
    process = rig.Process()
    process.must(f"os.setuid({uid})")
    process.begin(f"(fds := []) or len([fds.append(os.open('{path}', os.O_RDONLY)) for _ in range({count})])")
    return process


def case():
    cluster = rig.Dev()
    cluster.volume("v")
    path = cluster.mount(1) + "/v/public"
    rig.save(path, b"")
    hoarders = [opener(1000, path, 700 if rig.CONTROL else 7000) for _ in range(40)]
    rig.need("waiting" not in [it.answer(120) for it in hoarders], "the opens did not end")
    mail = opener(5000, path, 2000)
    is_refused, is_healthy = mail.answer() == "ENFILE", cluster.is_healthy(1)
    is_logged = bool(re.search(b"(?i)ENFILE|open files|recovery table", rig.contents("dev/node/1/log")))
    figure = f"the mail user opened {mail.must('len(fds)')} of 2000; healthy: {is_healthy}; logged: {is_logged}"
    return not is_refused and is_logged != rig.CONTROL, figure


rig.main(case)
