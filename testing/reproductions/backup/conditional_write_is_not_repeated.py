#!/usr/bin/env python3
"""One request to S3 meets a passing fault, and is not repeated.

Right (docs/backup.md): "A request to S3 is repeated for five minutes". So the command succeeds.
  timeout: the store gives no answer to one write of a catalog, in `backup run`.
  reset:   the connection is reset during that write.
  delete:  the store gives no answer to one deletion, in `backup prune`.
The control gives the same fault to one write of a manifest, or in `delete` to one read of a manifest.
"""

import socket
import struct
import time

import rig
import s3


def case():
    store, cluster, struck = s3.Store(), rig.Dev(), []
    rig.must(f"emberfs backup init {store.repo}")
    for n in range(3):
        rig.save(f"{cluster.mount(1)}/message{n}", b"mail")
        rig.must(f"emberfs backup run {cluster.mount(1)} {store.repo}")
    rig.save(f"{cluster.mount(1)}/last", b"mail")
    if rig.VARIANT == "delete":
        command, (method, part) = "prune --keep-last 1", ("GET", "/manifests/") if rig.CONTROL else ("POST", "delete")
    else:
        command, method, part = f"run {cluster.mount(1)}", "PUT", "/manifests/" if rig.CONTROL else "/catalogs/"

    class Faulty(s3.Handler):
        def serve(self):
            is_aimed_at = (self.command == method and part in self.path) or (method, self.command) == ("POST", "DELETE")
            if struck or not is_aimed_at:
                return super().serve()
            struck.append(self.path)
            self.rfile.read(int(self.headers.get("Content-Length", 0)))
            self.close_connection = True
            if rig.VARIANT == "reset":
                self.connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
                socket.socket(fileno=self.connection.detach()).close()
            else:
                time.sleep(120)

        do_GET = do_PUT = do_HEAD = do_POST = do_DELETE = serve

    store.RequestHandlerClass = Faulty
    began = time.monotonic()
    code, _ = rig.run(f"emberfs backup {command} {store.repo}", limit=110, show=True)
    rig.need(struck, "no such request was made")
    return (
        code == 0,
        f"after one fault of one {method}, `backup {command.split()[0]}` exits with {code} in {time.monotonic() - began:.0f} s",
    )


rig.main(case)
