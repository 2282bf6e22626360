#!/usr/bin/env python3
"""A lock file outlives its maker.

self (the default): under the library, the maker takes the lock with link(own, lock), and tries to give it up with
  rename(lock, own). That does nothing, as both are one file. The maker exits, and even root then gets EBUSY for good.
  Control: no rename.
moved: the maker creates tmp.lock, moves it to the lock's name with RENAME_NOREPLACE, and exits.
  Control: the first name is tmp.
Right: "When that process exits or loses its locks, the file disappears."
"""

import os

import rig


def case():
    cluster = rig.Dev("--lock-file *.lock")
    cluster.volume("v")
    box, seen = cluster.mount(2) + "/v", cluster.mount(3) + "/v/box.lock"
    is_moved = rig.VARIANT == "moved"
    own = f"{box}/tmp.lock" if is_moved and not rig.CONTROL else f"{box}/tmp"
    maker = rig.Process({} if is_moved else rig.LIBRARY)
    maker.must(f"os.close(os.open('{own}', os.O_CREAT | os.O_EXCL | os.O_WRONLY))")
    if is_moved:
        code = maker.must(f"__import__('ctypes').CDLL(None).renameat2(-100, b'{own}', -100, b'{box}/box.lock', 1)")
        rig.need(code == 0, "the rename failed")
    else:
        maker.must(f"os.link('{own}', '{box}/box.lock')")
        if not rig.CONTROL:
            maker.must(f"os.rename('{box}/box.lock', '{own}')")
    maker.child.kill(), maker.child.wait()
    is_gone = rig.eventually(lambda: not os.path.exists(seen), 5)
    return is_gone, f"the lock file is gone: {is_gone}; root's unlink gives {rig.Process().ask(f'os.unlink({seen!r})')}"


rig.main(case)
