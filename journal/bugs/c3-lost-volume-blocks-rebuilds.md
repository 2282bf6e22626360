# C3. One volume without a quorum blocked every other rebuild on its primary

Found by the review of 3d6dfa5, in its part on replication.

## How it showed

After two nodes had died, volumes that had lost only one copy were never rebuilt.

## Cause

The planner rebuilds one copy at a time, and takes the worst volume first. That was one which had lost both replicas, so its replacement could never finish.

## Fix

The planner passes over a volume that has no working primary, and does not wait for that volume's replacement.

## Test

`a_volume_without_a_quorum_holds_up_no_other_rebuild` failed before the fix. The review's case on real nodes passes.

## Cost

A node can run a second rebuild beside one that is stuck.

## Attack

A second review ran the case again, and tried no variant.
