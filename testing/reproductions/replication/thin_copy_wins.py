#!/usr/bin/env python3
"""TH11. A primary dies, and its thin copy has the longest log. It relays its records to the full copy, which wins.
With a variant that ends in `far` the full copy is too far behind for that, so the thin copy wins and hands over.

Right: a writer keeps its leased write and its lock. It runs on a node without a copy, or with the variant `thin` on the thin copy's.
In the control the full copy has the longest log.
"""

from rig import CONTROL, LIBRARY, VARIANT, Dev, Process, failed, main, need_hit, save, until


def case() -> tuple[bool, str]:
    cluster = Dev("--nodes 5 --thin-after 1 --repair-after 3600")
    cluster.volume("v")
    cluster.fault("kill 3")
    until("a thin copy", lambda: 3 not in cluster.locate(1, "v")["replicas"])
    (thin,) = set(cluster.locate(1, "v")["replicas"]) - {2}
    (other,), behind = {4, 5} - {thin}, thin if CONTROL else 2
    home = thin if VARIANT in ("thin", "thin-far") and not CONTROL else other

    writer = Process(LIBRARY)
    file = writer.must(f"os.open('{cluster.mount(home)}/v/mail', os.O_WRONLY | os.O_CREAT | os.O_APPEND)")
    writer.must(f"fcntl.flock({file}, fcntl.LOCK_EX)")
    cluster.fault(f"cut {behind}")
    save(f"{cluster.mount(1)}/v/more", b"mail" * (1_500_000 if VARIANT in ("far", "thin-far") else 1))
    writer.must(f"[(os.write({file}, b'mail'), os.fsync({file})) for _ in range(20)]")
    cluster.fault("kill 1")
    is_leased = writer.ask(f"os.write({file}, b'last')", limit=1) == 4
    cluster.fault(f"heal {behind}")
    need_hit(is_leased, "the write did not return under a lease")
    answer = writer.ask(f"os.fsync({file})")
    return not failed(answer), f"the fsync gave {answer or 'success'}"


main(case)
