#!/usr/bin/env python3
"""A process that holds a.lock and b.lock renames one over the other.

Right: only other processes get EBUSY. Control: the second name is no lock file's.
"""

import rig


def case():
    cluster = rig.Dev("--lock-file *.lock")
    cluster.volume("v")
    box, holder = cluster.mount(2) + "/v", rig.Process()
    old, new = f"{box}/b" if rig.CONTROL else f"{box}/b.lock", f"{box}/a.lock"
    for path in new, old:
        holder.must(f"os.close(os.open({path!r}, os.O_CREAT | os.O_EXCL | os.O_WRONLY))")
    answer = holder.ask(f"os.rename({old!r}, {new!r})")
    stranger = rig.Process()
    removal = stranger.ask(f"os.unlink({new!r})")
    holder.child.kill()
    has_ended = rig.eventually(lambda: stranger.ask(f"os.listdir({box!r})") == [], 10)
    return not rig.failed(answer) and removal == "EBUSY" and has_ended, (
        f"the rename gave {answer or 0}, and a stranger's removal {removal}; it ended with its holder: {has_ended}"
    )


rig.main(case)
