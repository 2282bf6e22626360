# C2. A reload during a rebuild did not hand over

Found by the review of 3d6dfa5, in its part on replication.

## How it showed

One node was dead, and its copy was being rebuilt. `systemctl reload emberfs` on the primary then stopped the volume until an operator gave the dead node up.

## Cause

A primary that was filling a new copy refused every handover as `Busy`, and a stopping node ignored the refusal. So the reload was a crash beside a dead node,
which is bug C1.

## Fix

A handover to a live replica abandons a new copy that counts toward no quorum yet. The successor begins it again. In the short later phases of a
replacement the handover is still refused, so a stopping node now waits, and orders it again every 200 ms within its limit of 2 s.

## Test

`a_primary_that_must_stop_can_hand_over_while_it_replaces_a_copy` failed before the fix. The review's case on real nodes passes. No test aims at the second order.

## Cost

`emberfs volume move` to a replica also interrupts a rebuild, where it used to be refused.

## Attack

A second review ran the case again, and read the change. Nothing broke. A handover that is later abandoned still costs the rebuild its progress.
