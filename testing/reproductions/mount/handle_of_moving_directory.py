#!/usr/bin/env python3
"""Node 2 opens directories by their handles for the first time, while node 1 keeps moving the directory above each.

Right: each opens, since each exists throughout.
"""

import ctypes
import os
import threading
from pathlib import Path

from rig import Dev, background, main, must

LIBC = ctypes.CDLL(None, use_errno=True)
COUNT = 50


def case() -> tuple[bool, str]:
    cluster = Dev()
    one, top = Path(cluster.mount(1)), os.open(cluster.mount(2), os.O_RDONLY)
    must(f"cd {one} && mkdir -p q p/{{1..{COUNT}}}/inside")
    stale = 0
    for number in range(1, COUNT + 1):
        here, there, stop = one / f"p/{number}", one / f"q/{number}", threading.Event()
        handle = ctypes.create_string_buffer((128).to_bytes(8, "little") + bytes(128))
        LIBC.name_to_handle_at(-100, bytes(here / "inside"), handle, ctypes.byref(ctypes.c_int()), 0)

        def move(here: Path = here, there: Path = there, stop: threading.Event = stop) -> None:
            while not stop.is_set():
                here.rename(there).rename(here)

        mover = background(move)
        stale += LIBC.open_by_handle_at(top, handle, os.O_RDONLY) < 0
        stop.set(), mover.join()
    return stale == 0, f"{stale} of {COUNT} handles of live directories failed"


main(case)
