# A former primary deposed its successor as a cut ended

Found by the engineer who [made the simulator explain every error](mending-the-checkers.md).

## How it showed

The simulator found it once it [no longer excused every error](mending-the-checkers.md), in seed 570602517 with `--spaced`. A primary could receive nothing for 3.3 s, and was replaced in time.
As the cut ended it claimed the next epoch. That deposed the new primary, and the volume was down for another lease term, in which calls failed on healthy nodes.

## Cause

The cut had held messages back, as TCP does. The old primary read one replica's pre-votes first, which were under a second old and so still counted. It claimed at once,
before it had read the other connection, which had the news that the election was over.

## Fix

If the first pre-vote that a copy accepts from a peer is 250 ms old or more, the copy waits 150 ms before it claims. That is enough to read what else has arrived.
Such a pre-vote still counts, since ignoring it would stop all elections on a slow network.

## Test

`a_former_primary_does_not_depose_its_successor_on_pre_votes_that_were_held_back`, in the replication tests, fails without the fix.

## Cost

Where messages take over 150 ms, a claim can come 150 ms later. A takeover claims a second before it needs to. If the other connection recovers over 150 ms later than the first, the old outage remains. `known_bug_a_former_primary_whose_connections_recover_apart…` shows that.

## Attack

In the audit, a tester kept a real primary from hearing its replicas nine times, for 2.8 to 4.3 s each. Each cut led to one takeover, within 0.25 s of the lease's end, and no former primary claimed an epoch as its cut ended.
The runs were not repeated without the fix, so they do not show that the pre-votes came in the order that it is for.
