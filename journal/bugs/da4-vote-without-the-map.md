# DA4. Before `finalize`, a reverted server votes without its check

Found by an independent check of [the age checks](../age-checks.md). It is open, and ends with `finalize`.

## How it showed

At version 5, a replica was reverted with its memory and could not reach etcd. The primary died. The replica and a copy that was behind elected a primary that lacked confirmed writes.

## Cause

No peer can read a watermark for another before version 6. To keep takeovers beside a partial cut, a copy votes once its own read has failed.

## The attempt

We let no failed read count, by deleting that arm of `handle_watermark_read`. The expected failure then passed, and three fault tests failed at version 5, since no primary was elected while the cut lasted:

- `a_replica_that_cannot_reach_the_map_does_not_hold_up_a_takeover`
- `such_a_takeover_is_in_time_however_far_behind_the_other_replica_is`
- `a_candidate_does_not_win_with_a_vote_that_it_got_under_an_older_membership`

They are right, since release 0.6 keeps that promise. So the change was undone.

## Why version 5 cannot have both

In the second test and in DA4 alike, the primary is dead, one voter is behind, and the other cannot reach etcd. All that differs is whether that voter's watermark is beyond its journal.
Only the first voter can read the watermark, and only the second knows its journal's position. No message of version 5 carries either.

A node's summary could, since it is JSON. But a query has no arguments, so every survey would make each node read etcd. And a peer of release 0.6 would not answer, while its own votes have no check at all.

## Test

`known_bug_a_reverted_machine_without_the_map_votes_before_finalize`.
