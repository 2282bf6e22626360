#!/usr/bin/env python3
"""`emberfs du` scans three nested volumes that another node leads.

Right: it counts every file, and that node makes no request to its own admin socket. Each scan once fetched
the status of all volumes there, so the time grew with the square of their number.
"""

import json
import os
import socket

from rig import Dev, background, eventually, main, must, run, save

VOLUMES = "a", "a/b", "a/b/c"


def case() -> tuple[bool, str]:
    cluster = Dev()
    for name in VOLUMES:
        cluster.volume(name, primary=2, replicas="1,3")
        save(f"{cluster.mount(2)}/{name}/file", bytes(4096))
    path = must(f"findmnt -no SOURCE {cluster.mount(2)}") + "/admin.sock"
    os.remove(path)
    listener, requests = socket.create_server(path, family=socket.AF_UNIX), []

    def count() -> None:
        while True:
            with listener.accept()[0] as connection:
                requests.append(connection.recv(100))

    def counts_all() -> bool:
        code, said = run(f"emberfs du --json {cluster.mount(1)}/a")
        return code == 0 and json.loads(said)["total"]["bytes"] == 4096 * len(VOLUMES)

    background(count)
    is_whole = eventually(lambda: counts_all() or requests, 60) and not requests
    return is_whole, f"{len(requests)} requests; every file is counted: {is_whole}"


main(case, "findmnt")
