# C13 and K6. A node ignored the primary after the map was restored

Found by the review of 3d6dfa5, in its part on replication.

## How it showed

In the simulator's seed 40439233, a node without a copy gave `EIO` for a healthy volume, and would have until its daemon restarted.

## Cause

The node had seen an epoch claimed that was never won, and a restore then took that claim out of the map. The node follows no earlier epoch, and the primary
ignored its requests because they named a later one.

## Fix

A primary that gets a request from a later epoch learns that epoch and steps down. The next election goes past it.

## Test

`a_node_that_has_seen_a_claim_which_a_restored_map_has_forgotten_is_served_again` failed before the fix. The seed failed just before the fix, and passed just after it.

## Cost

In that case the volume has no primary for one lease term.

## Attack

A second review made 40 handovers on four nodes, with appends from all of them, to see whether an ordinary request could depose a primary. No call failed, and the epoch rose by exactly 40.
