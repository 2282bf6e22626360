# OT3. Two commands on one node undid each other

An independent check ran `node drain` while `node cordon` waited for a dead server. Both succeeded, and the node was active again. `give-up --rack` undid `node forget` likewise.

## Cause

Both wrote the next version of the node's entry, and at equal versions the later write won.

## Fix

A command's write is a swap against the entry that it has read, and fails if that has changed. The end of a give-up changes only that field of the present entry, so a returning node cannot undo a command either. A drain fails if another command makes its node active.

| what writes to the map | how |
| --- | --- |
| `drain`, `forget`, `cordon`, `uncordon`, `give-up`, `enroll`, `lease-term` | now a swap |
| `volume create`, `remove` and `set-top`, `confirm-map` | a creation or a swap already |
| `init` | only after it has created the root volume's entry |
| `keys revoke` | Unconditional on purpose, since a thief may keep changing the list. It is merged with the stored one, under the directory's lock. |

## Cost

The loser must be run again. A check that spans two nodes, such as that three stay active, is still not atomic. The map in a directory now takes a lock for each member's entry.

## Test

Cases OT3a, OT3b and OT3c, and `check_a_members_swap_has_one_winner` on both kinds of map.

An independent check found that OT3b now refuses `forget`, which has become the slower command, and so no longer tests the write of `give-up`. OT3c restores that order. It fails on the old programs, and its control passes.
