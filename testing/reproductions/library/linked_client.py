#!/usr/bin/env python3
"""A Rust program that links `emberfs-client`. It is built offline against this checkout. There is no fault.

Right, for each variant:
  stale   With the preloaded library too, a read through `std::fs` sees the thread's own write through the crate.
          The control does not preload.
  umask   A file that is made just after libc's `umask(077)` is private.
  chroot  Just after libc's `chroot`, a file outside the new root cannot be opened.
          The control of these two runs on tmpfs.
"""

import fcntl
import os
import shutil

import rig

SOURCE = os.path.abspath(__file__)[:-2] + "rs"
PACKAGE = f"{rig.PROJECT}/target/linked-client"


def build():
    """The variants share one build, which cargo keeps fresh. It is inside the checkout, which selects the toolchain."""
    os.makedirs(PACKAGE, exist_ok=True)
    with open(f"{PACKAGE}/Cargo.toml", "a") as manifest:
        fcntl.flock(manifest, fcntl.LOCK_EX)
        manifest.truncate(0)
        manifest.write(
            '[workspace]\n[package]\nname = "program"\nedition = "2024"\n[profile.dev]\ndebug = false\n'
            f'[[bin]]\nname = "program"\npath = "{SOURCE}"\n[dependencies]\n'
            f'libc = "*"\nemberfs-client = {{ path = "{rig.PROJECT}/crates/frontend/client" }}\n'
        )
        manifest.flush()
        shutil.copy(f"{rig.PROJECT}/Cargo.lock", PACKAGE)
        rig.must(f"cd {PACKAGE} && cargo build --offline --jobs 3 --target-dir target", limit=140)
        shutil.copy(f"{PACKAGE}/target/debug/program", "program")


def case():
    variant = rig.VARIANT or "stale"
    os.mkdir("program")
    build()
    cluster = rig.Dev("--clock-runs-through-pauses=true")
    cluster.volume("v")
    top = f"{rig.WORK}/program" if rig.CONTROL and variant != "stale" else f"{cluster.mount(1)}/v"
    code, said = rig.run(
        f"program/program {variant} {top}",
        env=rig.LIBRARY if variant == "stale" and not rig.CONTROL else {},
    )
    rig.need(code in (0, 1), f"exit {code}: {said}")
    return code == 0, said


rig.main(case, "cargo")
