#!/usr/bin/env python3
"""Eight users are put on hold at once, as by `xargs -P`. The store keeps their writes of the list until all have come.

  disabled: `AWS_CONDITIONAL_PUT=disabled` is set, as docs/backup.md says for a store without conditional writes.
  ignored:  the store accepts `If-Match` and ignores it, so that the operator has no reason to set anything.

Right: each `hold add` succeeds, and `erase` refuses each user. The control is a store that honours the conditions.
"""

import os
import subprocess
import threading

import rig
import s3
from rig import CONTROL, VARIANT, must, run

USERS = 8


def case() -> list[str]:
    store, cluster = s3.Store(), rig.Dev()
    store.honours_conditions = CONTROL or VARIANT != "ignored"
    os.environ.update({"AWS_CONDITIONAL_PUT": "disabled"} if VARIANT == "disabled" and not CONTROL else {})
    homes = [f"{cluster.mount(1)}/user{number}" for number in range(USERS)]
    must(f"mkdir {' '.join(homes)} && emberfs backup init {store.repo}")
    must(f"emberfs backup run {cluster.mount(1)} {store.repo}")
    writes, have_come = [], threading.Event()

    def gather(method: str, key: str, _: object) -> None:
        if (method, key) == ("PUT", "holds"):
            writes.append(key)
            if len(writes) >= USERS:
                have_come.set()
            have_come.wait(20)

    store.intercept = gather
    commands = [subprocess.Popen(f"emberfs hold add {home} {store.repo}".split()) for home in homes]
    complaints = [f"`hold add {home}` has failed" for home, it in zip(homes, commands, strict=True) if it.wait()]
    answers = {home: run(f"emberfs erase --yes {home} {store.repo}")[1] for home in homes}
    unheld = [home for home in homes if f"{os.path.basename(home)} is held" not in answers[home]]
    return complaints + [f"`erase` has not found the hold on {home}" for home in unheld]


rig.check(case)
