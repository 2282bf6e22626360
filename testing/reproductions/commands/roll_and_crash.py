#!/usr/bin/env python3
"""`emberfs roll` orders a reboot, and the daemon crashes and is replaced before the server goes down.

Right: the roll does not take that for the reboot, and leaves the next server alone. It goes on once the boot id has changed.
"""

import os
from pathlib import Path

from rig import WORK, Enrolled, contents, main, must, need, run, start_etcd, until

# Node N is at 127.0.0.N, and has its boot id in the file bootN.
SSH = f"""#!/bin/sh
export N=${{2##*.}}
case "$3" in
emberfs*) exec sh -c "$3 {WORK}/m$N" ;;
*boot_id) exec sh -c "${{3%/proc/*}} boot$N" ;;
*) exec sh -c "$3" ;;
esac
"""
REBOOT = """#!/bin/sh
printf $N >>ordered
kill -9 $(cat pid$N)
[ ! -e boots ] || echo second >boot$N
"""


def case() -> tuple[bool, str]:
    start_etcd("etcd", "http")
    must("emberfs init --dir cluster --etcd http://127.0.0.1:2379 127.0.0.1:7401@a 127.0.0.2:7402@b 127.0.0.3:7403@c")
    cluster = Enrolled.__new__(Enrolled)
    for node in 1, 2, 3:
        cluster.enroll(node)
        Path(f"boot{node}").write_text("first\n")
    need(cluster.start(1, 2, 3), "no cluster")
    for name, text in ("ssh", SSH), ("reboot", REBOOT):
        Path(name).write_text(text)
        os.chmod(name, 0o755)

    def roll(words: str) -> tuple[int, bool, bytes]:
        """The exit code, whether it has missed a reboot, and the servers that have had the order."""
        until("a healthy cluster", lambda: all(map(cluster.is_healthy, (1, 2, 3))))
        must(f"emberfs ok-to-stop 2 --wait 50 {cluster.mount(2)}")
        Path("ordered").write_text("")
        code, said = run(f"emberfs roll --dir cluster --nodes 2,3 {words}", env={"EMBERFS_SSH": f"{WORK}/ssh"}, limit=120, show=True)
        return code, "node 2 has not rebooted" in said, contents("ordered")

    crashed = roll("--wait 10 ./reboot")
    Path("boots").touch()
    rebooted = roll("--wait 50 --reboots './reboot now'")
    return (crashed, rebooted) == ((1, True, b"2"), (0, False, b"23")), f"after a crash: {crashed}; after reboots: {rebooted}"


main(case, "etcd etcdctl")
