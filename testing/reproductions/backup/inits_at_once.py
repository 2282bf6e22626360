#!/usr/bin/env python3
"""The store delays the write of one `backup init`, and a second is given meanwhile, with another key.

  honoured: the store honours conditional writes.
  ignored:  it accepts their conditions and ignores them.

Right: exactly one succeeds, and its key opens the repository. In the control the write is not delayed.
"""

import threading

import rig
import s3
from rig import CONTROL, run


def case() -> tuple[bool, str]:
    store, has_come, may_go = s3.Store(), threading.Event(), threading.Event()
    store.honours_conditions = rig.VARIANT == "honoured"

    def delay(method: str, key: str, _: object) -> None:
        if (method, key) == ("PUT", "config") and not has_come.is_set():
            has_come.set()
            CONTROL or may_go.wait(60)

    store.intercept = delay
    first = rig.spawn("emberfs backup init --repo s3://bucket --key-file first", "first")
    rig.need(has_come.wait(60), "the first command has written nothing")
    CONTROL and first.wait()
    codes = {"second": run("emberfs backup init --repo s3://bucket --key-file second", show=True)[0]}
    may_go.set()
    codes["first"] = first.wait()
    told = [key for key, code in codes.items() if code == 0]
    fitting = [key for key in codes if run(f"emberfs backup list --repo s3://bucket --key-file {key}")[0] == 0]
    return len(told) == 1 and told == fitting, f"{told} have succeeded, and {fitting} open the repository"


rig.main(case)
