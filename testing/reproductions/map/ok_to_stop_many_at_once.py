#!/usr/bin/env python3
"""In a healthy cluster whose etcd is 100 ms away, 16 `ok-to-stop` commands run at once, six times over.

Right: none refuses. The control runs 8 commands one after the other.
"""

import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

import rig

PROXY = """
import asyncio, time
async def copy(source, sink):
    q = asyncio.Queue()
    async def out():
        while True:
            t, d = await q.get()
            await asyncio.sleep(max(0, t - time.monotonic()))
            if not d: return sink.close()
            sink.write(d)
    task = asyncio.create_task(out())
    try:
        while data := await source.read(65536): q.put_nowait((time.monotonic() + 0.05, data))
    except OSError: pass
    q.put_nowait((0, b"")); await task
async def serve(near_in, near_out):
    far_in, far_out = await asyncio.open_connection("127.0.0.1", 2379)
    await asyncio.gather(copy(near_in, far_out), copy(far_in, near_out))
async def main(): await (await asyncio.start_server(serve, "127.0.0.1", 2479)).serve_forever()
asyncio.run(main())"""


def case() -> tuple[bool, str]:
    subprocess.Popen([sys.executable, "-c", PROXY])
    c = rig.Enrolled()
    for n in 1, 2, 3:
        c.enroll(n), c.config(n).write_text(c.config(n).read_text().replace(":2379", ":2479"))
    rig.need(c.start(1, 2, 3), "no start")
    c.volume("a"), c.volume("b", primary=2, replicas="1,3")
    with ThreadPoolExecutor(1 if rig.CONTROL else 16) as pool:
        outcomes = list(pool.map(lambda i: rig.run(f"emberfs ok-to-stop {i % 3 + 1} m{i % 3 + 1}"), range(8 if rig.CONTROL else 96)))
    refusals = [said for code, said in outcomes if code]
    rig.need(c.is_healthy(1, "--cluster"), "the cluster is not healthy")
    return not refusals, f"{len(refusals)} of {len(outcomes)} refused {refusals[:1]}"


rig.main(case, "etcd etcdctl")
