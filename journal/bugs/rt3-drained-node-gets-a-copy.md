# RT3. `node drain` succeeded, and the node then got a copy

Found by the independent test of the operator's tools at a3776512.

## How it showed

A node was drained while a volume was being copied to it. The command exited with 0 at once, and the new copy then replaced a sound one.

## Cause

The command followed only the copies in the map. A primary neither cancelled nor refused a move to a drained node.

## Fix

The command also waits until no primary has, or is filling, a replica on the node. A rebuild onto a drained node is cancelled, and no new step towards one is begun.
A move that an operator has begun still arrives, and then leaves again. A primary of release 0.4 does not report its new copies.

## Cost

A drain ends with a survey.

## Test

Case RT3, and `a_rebuild_is_cancelled_if_its_new_node_is_drained` in `placement`.
