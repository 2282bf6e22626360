# C8. One replica that cannot reach etcd blocks a takeover

Found by the review of 3d6dfa5, in its part on replication.

## How it showed

The primary's last record reached only a replica that was cut off from etcd, and the primary died. The volume was down until that link returned.

## Cause

Only the replica with the longer log could win, and a candidate had to write its own claim to the map.

## Fix

If the pre-votes have had a quorum for a second and a copy cannot win itself, it claims the next epoch for the copy that can, and tells it so. The
vote is unchanged, and the epoch is still in the map before anyone seals it. Sending the missing records to the other replica would have helped only while
they were still in memory.

## Test

`a_replica_that_cannot_reach_the_map_does_not_hold_up_a_takeover`, which is the review's case, and
`such_a_takeover_is_in_time_however_far_behind_the_other_replica_is`, in the replication tests.

## Cost

One new message, so it needs version 2.

## Attack

A second review added cuts from the map and daemon restarts to the random faults, and 1,500 seeds lost nothing. Reading found no way for a repeated or late claim to
let one node win an epoch twice: a candidate gives up an epoch that it has already sealed.
