#!/usr/bin/env python3
"""`fchmod` must fail on a fenced descriptor, and only on that. A holder loses its lock as its daemon is killed.

  sound     The holder opens its directory again, and later the node is reloaded. (the default)
            Right: `fchmod` and `futimens` of the new descriptor succeed. The control has no reload.
  lazy      The holder has the library. Right: `fchmod`, `fchown` and `futimens` of its file give `EIO`. Control: no library.
  reopened  The holder opens its directory again. Right: `fchmod` of the old descriptor gives `EIO`. Control: no second open.
"""

import signal

import rig


def case():
    cluster = rig.Dev()
    cluster.allow_reloads(3)
    cluster.volume("v")
    here = cluster.mount(3) + "/v"
    holder = rig.Process(rig.LIBRARY if rig.VARIANT == "lazy" and not rig.CONTROL else None)
    opening = f"os.open('{here}/box', os.O_RDONLY)"
    holder.must(f"os.mkdir('{here}/box'), (box := {opening})")
    holder.must(f"fcntl.lockf(file := os.open('{here}/file', os.O_RDWR | os.O_CREAT), fcntl.LOCK_EX)")
    cluster.reload(3, signal.SIGKILL)
    rig.until("node 3", lambda: rig.serves(here))
    rig.need(holder.ask("os.write(file, b'x')") == "EIO", "the holder is not fenced")
    if rig.VARIANT == "lazy":
        got = [holder.ask(f"os.{it}") for it in ("fchmod(file, 0o600)", "fchown(file, 1, 1)", "utime(file, (1, 1))")]
        return got == ["EIO"] * 3, f"the fenced descriptor gave {got}"
    if rig.VARIANT == "reopened":
        if not rig.CONTROL:
            holder.must(opening)
        got = holder.ask("os.fchmod(box, 0o700)")
        return got == "EIO", f"the fenced descriptor gave {got}"
    holder.must(f"(box := {opening})")
    if not rig.CONTROL:
        cluster.reload(3)
    got = [holder.ask(f"os.{it}") for it in ("fchmod(box, 0o700)", "fsync(box)", "utime(box)", "fchmod(box, 0o700)")]
    return not any(got), f"the new descriptor's fchmod, fsync, futimens and fchmod gave {got}"


rig.main(case)
