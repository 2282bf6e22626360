#!/usr/bin/env python3
"""This release removes a hold, and release 0.6 adds it again.

  second:  all that happens within the second in which the hold began, if the machine is fast enough.
  failure: the store refuses the removal's write of the list.

Right: both releases list the hold, and `erase` refuses its path. The control waits, and its store refuses nothing.
"""

import time

import rig
import s3
from rig import CONTROL, VARIANT, must, run

LAST_RELEASE = f"{rig.PROJECT}/.tools/release-0.6/emberfs"


def case() -> list[str]:
    store, cluster = s3.Store(), rig.Dev()
    home = f"{cluster.mount(1)}/ada"
    must(f"mkdir {home} && {LAST_RELEASE} backup init {store.repo} && emberfs backup run {home} {store.repo}")
    time.sleep(1 - time.time() % 1)
    must(f"emberfs hold add /ada {store.repo}")
    time.sleep(1 if CONTROL or VARIANT == "failure" else 0)
    is_refused, refusal = VARIANT == "failure" and not CONTROL, (403, s3.error("ExpiredToken"))
    store.intercept = lambda method, key, _: refusal if is_refused and (method, key) == ("PUT", "holds") else None
    code, said = run(f"emberfs hold remove /ada {store.repo}")
    rig.need(bool(code) == is_refused, said)
    is_refused = False
    must(f"{LAST_RELEASE} hold add /ada {store.repo}")
    commands = [f"{LAST_RELEASE} hold list", "emberfs hold list", f"emberfs erase --yes {home}"]
    return [f"`{it}` has not found the hold" for it in commands if "/ada is held" not in run(f"{it} {store.repo}")[1]]


rig.check(case, tools=LAST_RELEASE)
