# OT12. A move put two full copies in one site

An independent check lost a site, and moved a volume to another node of its thin copy's site. A synced delivery then took 1.6 ms, although the other site was 20 ms away. The lost site never got its copy back.

## Cause

The command planned from the map, which does not say which copy is thin. It replaced the thin copy, and the primary obeyed any step.

## Fix

One rule, `Fleet::keeps_sites_apart`, counts a thin copy in its owner's site. The command plans by it, so the move now replaces the thin copy's neighbour. The primary applies it to every step, since a seat can be lent after a command has planned, and the command may be of release 0.6.

## Cost

A primary of release 0.6 has no such check. A site still gets a second copy if another is drained altogether, or if `volume create` runs while one is down. That command warns, and the planner [separates them](../finishing-repairs.md) later.

## Test

Case OT12, and `no_move_beside_a_thin_copy_puts_two_full_copies_in_one_site` in `placement`.
