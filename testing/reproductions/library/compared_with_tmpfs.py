#!/usr/bin/env python3
"""The same seeded calls are made on tmpfs, and with and without the library on a primary and on a replica.

They include threads, signal handlers, fork, vfork, posix_spawn and exec. An observer on a third node reports each file's locks.
VARIANT is a list of seeds and options, with commas between them. With the option `unlisted`, the first process cannot read its table of mounts.
The C program has the other options.
Right: no result differs. The control compares tmpfs with tmpfs.
"""

import itertools
from pathlib import Path

import rig

WORDS = (rig.VARIANT or "1").split(",")
STEPS = 1000


def trace(seed, top, view, env):
    hide = "mount --bind /dev/null /proc/$$/mountinfo && " * ("unlisted" in WORDS)
    line = f"{hide}exec {rig.WORK}/steps {top} {view} {seed} 0 {STEPS}"
    code, text = rig.run(line, env=env | {"WITH": rig.VARIANT})
    return [*text.splitlines(), f"exit with status {code}"]


def case():
    rig.must(f"cc -w -O1 -pthread -o steps {Path(__file__).resolve().with_suffix('.c')} && mkdir local")
    cluster = rig.Dev()
    cluster.volume("v")
    agreed = 0
    for seed in filter(str.isdigit, WORDS):
        right = trace(seed, *[f"{rig.WORK}/local/{seed}"] * 2, {})
        rig.need(len(right) > STEPS / 2, f"the run on tmpfs ended early: {right[-3:]}")
        for node, env in itertools.product((1, 2), (rig.LIBRARY, {})):
            name = f"{seed}-{'library' if env else 'mount'}{node}"
            tops = [f"{rig.WORK}/local" if rig.CONTROL else f"{cluster.mount(it)}/v" for it in (node, 3)]
            for expected, got in itertools.zip_longest(right, trace(seed, *(f"{it}/{name}" for it in tops), env)):
                if expected != got:
                    return False, f"{name}: tmpfs gave `{expected}`, and emberfs `{got}`"
                agreed += 1
    return True, f"{agreed} results agreed"


rig.main(case, "cc")
