# C9. A cut between two replicas makes a planned handover an outage of 3 s

Found by the review of 3d6dfa5, in its part on replication.

## How it showed

The primary handed over to one replica, which the other could not hear. Writes resumed, and 400 ms later stopped for a lease term.

## Cause

The other replica backed off for 400 ms when the map showed the successor's claim. The old primary's pre-vote counted for 650 ms. So it then claimed an
epoch too, and deposed the successor.

## Fix

A copy claims an epoch only on pre-votes that are under 250 ms old, which is how long their senders renew no promise. Older ones still keep its place in the
order of candidates, so a lost packet delays a claim only until the next pre-vote.

## Test

`a_handover_is_not_undone_by_the_replica_that_does_not_hear_the_successor`, in the replication tests, which is the review's case.

## Cost

A claim can be 200 ms later for each pre-vote that is lost.

## Attack

A second review read the change. It only delays claims and renewals, so safety does not rest on it. Fresh seeds found no stall: 2,700 of each random replication test
but the slowest, and 12,900 of the simulator. It was not attacked on real nodes.
