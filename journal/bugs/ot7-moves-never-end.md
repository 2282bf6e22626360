# OT7, OT11, OT15. Moves never ended, went to full disks, or did not stick

An independent check killed or drained a node while `volume move` was under way, and the command ran for ever (OT7). `rebalance` did so too if a disk was full, and `volume create` chose that disk (OT11). A volume that was moved to the node that already led it left again (OT15).

## Cause

A target was planned once. After a repair it still named the old replica, and the command checked only the nodes that had lacked a copy at the start. No plan knew of full disks. Only a handover told a node that it had been chosen.

## Fix

A move is planned again whenever something else has changed its copies or its thin seat. Every node that it still needs is checked, and the move is skipped if one is down, full or drained. Both plans leave full disks out, but `volume create` still prefers one to a shared rack. A move that needs no handover sends the choice by itself.

## Cost

A rebalance that a repair overtakes keeps only that volume's new primary, so a second run may find more to do. The choice is one message, which can be lost, and a daemon of release 0.6 does not pass it on.

## Test

Cases OT7a, OT7b, OT11a, OT11b and OT15, `a_move_is_planned_again_if_a_repair_has_replaced_a_copy_that_it_was_to_keep` and `a_rebalance_gives_no_copy_to_a_full_disk`.
