#!/usr/bin/env python3
"""`backup init` meets a stand-in for S3 with Object Lock's rule: an upload must carry a checksum.

Right: it succeeds. The control is a store that refuses checksums, with `AWS_CHECKSUM_ALGORITHM=none`.
"""

import http.server

import rig
from rig import CONTROL, run

objects: dict[str, bytes] = {}


class Store(http.server.BaseHTTPRequestHandler):
    def answer(self, status: int, body: bytes = b"") -> None:
        self.send_response(status)
        self.send_header("ETag", '"1"')
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(b"" if self.command == "HEAD" else body)

    def do_GET(self) -> None:
        found = b"<ListBucketResult/>" if "list-type" in self.path else objects.get(self.path)
        self.answer(404 if found is None else 200, found or b"")

    do_HEAD = do_GET

    def do_PUT(self) -> None:
        body = self.rfile.read(int(self.headers["Content-Length"]))
        if any(name.lower().startswith("x-amz-checksum-") for name in self.headers) == CONTROL:
            self.answer(400, b"<Error><Code>InvalidRequest</Code></Error>")
        else:
            objects[self.path] = body
            self.answer(200)


def case() -> tuple[bool, str]:
    rig.background(http.server.ThreadingHTTPServer(("127.0.0.1", 9000), Store).serve_forever)
    env = {"AWS_ENDPOINT_URL": "http://127.0.0.1:9000", "AWS_ACCESS_KEY_ID": "x", "AWS_SECRET_ACCESS_KEY": "x"}
    env |= {"AWS_CHECKSUM_ALGORITHM": "none"} if CONTROL else {}
    code, _ = run("emberfs backup init --repo s3://bucket/mail --key-file key", env=env, show=True)
    return code == 0 and len(objects) == 1, f"exit code {code}, and {len(objects)} objects"


rig.main(case)
