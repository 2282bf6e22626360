#!/usr/bin/env python3
"""A reload of a healthy, idle node takes away all its locks in a volume, if one of them is of an everyday kind.

A process on node 4 holds an `fcntl` lock. Beside it, on another file of that volume:
shell: a script runs `( flock 9; ... ) 9>file`, so the process that took its lock has exited.
lock-file: a live process made a lock file, which another process has tried to remove.
Right ("A reload keeps them"): after the reload the locks still keep node 2 out, and their holder can write.
Control: the script uses `flock FILE COMMAND`, or the maker removes its lock file itself.
"""

import os
import subprocess
import time

from rig import CONTROL, VARIANT, Dev, Process, main, need, run, until


def case():
    cluster = Dev("--nodes 4")
    cluster.allow_reloads(4)
    cluster.volume("v")
    near, far, holder, rival = f"{cluster.mount(4)}/v", f"{cluster.mount(2)}/v", Process(), Process()
    holder.must(f"(file := os.open('{near}/index', os.O_RDWR | os.O_CREAT), fcntl.lockf(file, fcntl.LOCK_EX))")
    is_guarded = True
    if VARIANT == "lock-file":
        maker = Process()
        maker.must(f"os.close(os.open('{near}/dovecot-uidlist.lock', os.O_CREAT | os.O_EXCL))")
        removal = (maker if CONTROL else Process()).ask(f"os.unlink('{near}/dovecot-uidlist.lock')")
        need(removal in (None, "EBUSY"), f"the removal gave {removal}")
        is_guarded = removal == (None if CONTROL else "EBUSY")
    else:
        work = "touch locked; sleep 100"
        subprocess.Popen(
            ["bash", "-c", f"flock {near}/job -c '{work}'" if CONTROL else f"( flock 9; {work} ) 9>{near}/job"]
        )
        until("the script's lock", lambda: os.path.exists("locked"))
    time.sleep(1)
    began = time.monotonic()
    cluster.reload(4)
    need(time.monotonic() - began < 2.8, "the reload was too slow to keep any lock")
    time.sleep(1)
    taken = rival.ask(f"fcntl.lockf(os.open('{far}/index', os.O_RDWR), fcntl.LOCK_EX | fcntl.LOCK_NB)") or "the lock"
    runs_twice = VARIANT != "lock-file" and run(f"flock -n {far}/job true")[0] == 0
    wrote = holder.ask("os.write(file, b'x')")
    figure = (
        f"after the reload the holder's write gave {wrote}, and node 2 got {taken}"
        + ", and the running script's lock too" * runs_twice
        + ". The lock file's removal had the wrong result" * (not is_guarded)
    )
    return is_guarded and (taken, wrote, runs_twice) == ("EAGAIN", 1, False), figure


main(case)
