#!/usr/bin/env python3
"""Calls under the library that are interrupted, or that share a descriptor. There is no fault.

Right, for each variant:
  jump     After handlers have left `fchmod` and `fsync` by `siglongjmp`, an open directory still works.
  fork     A child that is forked by a handler returns from it, and does not crash.
  cancel   `open` and `fsync` are cancellation points.
  leak     A cancelled thread leaks no descriptor in `closedir`, `scandir` or a failing `open`.
  listing  Threads that call `getdents64` on one descriptor get each name once between them.
  appends  After children have appended through an inherited descriptor, its offset is the end of the file.
  tell     An `fsync` covers all bytes before an offset that `lseek` has given, while another thread writes.
  sendfile A handler that runs once a pipe has the data finds the source's offset advanced, and can set it.
  socket   So does one that interrupts a `sendfile` to a full socket, with or without `SA_RESTART`.
  poll     `poll` gives `POLLNVAL` for each number that the program has not opened.
  spawn    `select`, and a file action of `posix_spawn`, give `EBADF` for one.
  dup2     A copy onto an unopened number stays open, although another thread makes its descriptors real.
  flags    A directory has the same flags after its upgrade.
  ofd      `lockf` with `F_TEST` finds the process's own open-file-description lock. Its control uses tmpfs.
The control makes the same calls on the bare mount.
"""

import os

import rig

SOURCE = os.path.abspath(__file__)[:-2] + "c"


def case():
    cluster = rig.Dev("--clock-runs-through-pauses=true")
    cluster.volume("v")
    rig.must(f"cc -O1 -pthread -o program {SOURCE}")
    top = rig.WORK if rig.CONTROL and rig.VARIANT == "ofd" else f"{cluster.mount(1)}/v"
    code, said = rig.run(
        f"ulimit -c 0; ./program {rig.VARIANT or 'jump'} {top}",
        limit=120,
        env={} if rig.CONTROL else rig.LIBRARY | {"RUST_BACKTRACE": "0"},
    )
    rig.need(code in (0, 1), f"exit {code}: {said}")
    print(*said.splitlines()[:-1][:2], sep="\n")
    return code == 0, said.splitlines()[-1]


rig.main(case, "cc")
