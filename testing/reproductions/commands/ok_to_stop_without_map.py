#!/usr/bin/env python3
"""`ok-to-stop` says yes although the nodes that must take over cannot reach etcd.

Nodes 2 and 3 reach etcd through a proxy, which is closed. With VARIANT `one`, only node 2 uses it.
Once their status has reported that, the operator runs `ok-to-stop 1` on node 1, and stops it if told so.
Right: the command refuses, or no call on nodes 2 and 3 fails. The control leaves the proxy open."""

import subprocess
import sys
import time

import rig
from fleet import Fleet, say

PROXY = """
import asyncio
async def copy(source, sink):
    try:
        while data := await source.read(65536): sink.write(data); await sink.drain()
    except OSError: pass
    sink.close()
async def serve(near_in, near_out):
    far_in, far_out = await asyncio.open_connection("127.0.0.1", 2379)
    await asyncio.gather(copy(near_in, far_out), copy(far_in, near_out))
async def main(): await (await asyncio.start_server(serve, "127.0.0.1", 2479)).serve_forever()
asyncio.run(main())"""


def case():
    cut = (2,) if rig.VARIANT == "one" else (2, 3)
    proxy = subprocess.Popen([sys.executable, "-c", PROXY])
    fleet = Fleet(edit=lambda node, text: text.replace(":2379", ":2479") if node in cut else text)
    fleet.work(2, 3)
    if not rig.CONTROL:
        proxy.kill()
        rig.until("the nodes to miss the map", lambda: not any(map(fleet.is_healthy, cut)), 60)
    time.sleep(3)
    say("emberfs status --cluster m1")
    if say("emberfs ok-to-stop 1 m1")[0]:
        rig.need(not rig.CONTROL, "refused in a healthy cluster")
        return True, "ok-to-stop refused"
    fleet.stop(1)
    time.sleep(12)
    code, _ = say("emberfs status m3")
    _, errors, _ = fleet.check()
    return not errors, f"ok-to-stop said yes; {errors} calls failed on other nodes; status exits with {code} after 12 s"


rig.main(case, "etcd etcdctl")
