# Two diverged disks make `drain` hang, and a diverged copy vanishes from `status`

Found by a review of the operator's tools.

## How it showed

A review of the operator's tools gave both as leads, and the tests below reproduce them.

1. Two disks returned together after their loss had been accepted. Both copies had diverged, so the volume was down. The runbook said to drain such a node, and that command never ended.
2. Once a diverged node had left the volume, its `status` was healthy, although it had the only copy of confirmed writes. If it had been replaced before it returned, `status` never mentioned them.

## Cause

1. A diverged copy takes no part in its volume, so the third had no quorum. Only a primary moves copies, and `drain` waited for that without limit.
2. `status` listed only the copies of current members.

## Fix

1. The volume still waits, on purpose. Writes that were confirmed since the loss may be only on the two disks that were taken out, so the third copy must not serve by itself. `drain` now fails if all the volumes that remain
   have no primary at two checks in a row. The runbook gives the way out: put the other disks back, or start the nodes empty.
2. A former member that keeps its copy reports it as a fork, whether it knows that it has diverged or the primary has told it to keep the copy.

The two diverged nodes still call themselves degraded, and only the third says that the volume is down.

## Test

`a_drain_that_cannot_move_a_volume_says_so_and_goes_on_once_it_can` and `a_diverged_copy_is_reported_after_its_node_has_left_the_volume`.
`two_diverged_disks_that_return_together_are_kept_until_they_are_replaced` follows the runbook's way out, which needed no change of code.

## Cost

A drain asks every node for its summary each 10 s. A drained node with a diverged copy stays degraded until it is wiped.

## Attack

Not attacked yet.
