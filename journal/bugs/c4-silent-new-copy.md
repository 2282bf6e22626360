# C4. A new copy that answered only heartbeats was never given up

Found by the review of 3d6dfa5, in its part on replication.

## How it showed

A node that could not reach etcd was chosen for a new copy. The volume stayed on two copies, and all of its primary's other rebuilds waited.

## Cause

Heartbeats renewed the new copy's timeout. They use another connection than records, and do not need the map.

## Fix

The timeout is renewed only while the new copy also answers the records and probes that it is sent. After four seconds the planner chooses another node.

## Test

`a_replacement_is_abandoned_if_the_newcomer_answers_only_heartbeats` is the review's own case, and failed before the fix.

## Cost

None.

## Attack

A second review found by reading that a new copy which is slow, but answers, is kept.
