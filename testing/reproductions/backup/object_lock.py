#!/usr/bin/env python3
"""`backup init` meets a stand-in for S3 with Object Lock's rule: an upload must carry a checksum.

Right: it succeeds. The control is a store that refuses checksums, with `AWS_CHECKSUM_ALGORITHM=none`.
"""

import os

import rig
import s3
from rig import CONTROL, run


class Handler(s3.Handler):
    def store(self, key: str, body: bytes) -> None:
        if any(name.lower().startswith("x-amz-checksum-") for name in self.headers) == CONTROL:
            self.reply(400, s3.error("InvalidRequest"))
        else:
            super().store(key, body)


def case() -> tuple[bool, str]:
    store = s3.Store()
    store.RequestHandlerClass = Handler
    os.environ.update({"AWS_CHECKSUM_ALGORITHM": "none"} if CONTROL else {})
    code, _ = run(f"emberfs backup init {store.repo}", show=True)
    return code == 0 and len(store.objects) == 1, f"exit code {code}, and {len(store.objects)} objects"


rig.main(case)
