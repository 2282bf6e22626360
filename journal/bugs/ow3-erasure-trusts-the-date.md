# OW3. `erase --status` said "gone" while a slow disk had the bytes

An independent check aged mail while the date was two hours ahead, corrected the date, and erased it. `--status` succeeded within seconds.

A pack holds up an erasure if it has garbage and is older than the erasure's round. Both are dates of the wall clock, so a pack from the future never did.

A round now first dates such packs to the present, durably, and does so again before it ends. It also moves the dates of earlier rounds to before its own, so that they cannot vouch for it after the clock has been set back.
A list of the packs to wait for would need no clock, but it would need a new format.

The case is OW3. The earlier rounds' dates have no test.

## Attack

An independent check read the change for a pack that is dated again during its repack, and found that it keeps its owner. Case OW3 fails without the fix. It watches for 20 s where the first script took 30 s, so a very slow machine can hide the bug, but cannot fail the case.
