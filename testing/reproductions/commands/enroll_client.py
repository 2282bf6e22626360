#!/usr/bin/env python3
"""`emberfs enroll --client` adds a fourth node to three servers in three sites.

Right: the client reads, writes and creates volumes, and no command gives it a copy. Nor does the drain of a server, which it
cannot make possible. While the client is away the cluster is healthy, and its volumes can be created and moved.
"""

import json

from rig import Enrolled, main, must, need, run, serves, start_etcd, until


def case() -> tuple[bool, str]:
    start_etcd("etcd", "http")
    must("emberfs init --dir cluster --etcd http://127.0.0.1:2379 127.0.0.1:7401@a@x 127.0.0.1:7402@b@y 127.0.0.1:7403@c@z")
    cluster = Enrolled.__new__(Enrolled)
    for node in 1, 2, 3:
        cluster.enroll(node)
    need(cluster.start(1, 2, 3), "no cluster")
    cluster.enroll(4, "--client --address 127.0.0.1:7404")
    need(cluster.start(4), "no client")
    server, client = cluster.mount(1), cluster.mount(4)
    wrong = []

    def expect(line: str, code: int, words: str = "") -> None:
        found, text = run(line)
        wrong.extend([f"`{line}` gave {found}: {text}"] * (found != code or words not in text))

    expect(f"emberfs volume create {client}/a {client}/b && echo mail >{client}/a/m && sync {client}/a/m && cat {server}/a/m", 0, "mail")
    expect(f"emberfs rebalance {client}", 0)
    expect(f"emberfs node list {server}", 0, "4     client")
    expect(f"emberfs volume create --primary 4 {server}/c", 1, "active")
    expect(f"emberfs volume create --replicas 2,4 {server}/c", 1, "active")
    expect(f"emberfs volume move {server}/a --to 4", 1, "no active node 4")
    expect(f"emberfs node drain --undo 4 {server}", 1, "enrolled as a client")
    expect(f"emberfs node cordon 4 {server}", 1, "is a client")
    expect(f"emberfs node drain 3 {server}", 1, "enroll another")
    expect("emberfs enroll 3 --dir cluster --renew --client", 1, "is no client")
    expect("emberfs enroll 4 --dir cluster --renew", 0)
    expect(f"emberfs ok-to-stop 4 --wait 60 {server}", 0)
    if not serves(f"{client}/b"):
        wrong.append("the client does not serve")

    must("kill $(ps -o ppid= $(cat pid4))")
    until("the client to be gone", lambda: "clients  0 up, 1 down" in run(f"emberfs status --cluster {server}")[1])
    expect(f"emberfs volume create {server}/d {server}/e && emberfs volume move {server}/d --to 2", 0)
    expect(f"emberfs volume remove {server}/e", 0)
    until("health without the client", lambda: cluster.is_healthy(1, "--cluster"))
    expect(f"emberfs ok-to-stop 2 --wait 60 {server}", 0)
    held = {it["node"]: it["holds"] for it in json.loads(must(f"emberfs node list --json {server}"))}
    wrong.extend([f"the nodes hold {held}"] * (held != {1: 4, 2: 4, 3: 4, 4: 0}))
    expect(f"emberfs node forget 4 {server}", 0, "forgotten")
    return not wrong, "; ".join(wrong) or "every answer is right"


main(case)
