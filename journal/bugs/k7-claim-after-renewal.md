# K7. A fault that ends just as an election begins costs a second lease term

Found in development, and listed among the known issues of 0.2.

## How it showed

A primary was paused for just over 2 s. It returned and had its lease renewed, and then a replica's claim reached the map. The claim deposed it, and
nobody could be elected until the new lease had run out. Three of the simulator's seeds failed that way.

## Cause

A replica renewed its promise 250 ms after its last pre-vote. That pre-vote could start a claim for 650 ms, and the claim could take longer still.

## Fix

A claim needs pre-votes that are under 250 ms old ([C9](c9-handover-is-undone.md)). And a replica that sees the pre-votes reach a quorum renews
nothing for a second, in which the claim normally arrives.

**What remains** is a claim that takes longer, or that etcd stores just as it recovers. No wait covers that: a request that has timed out can still be
stored, and a replica that waited for the answer would stop a sound primary for as long as etcd is down. The deposed primary would have to
recall its file leases and release its own. We did not build that, because the nodes that have seen the claim no longer answer its recalls.

## Test

`a_claim_that_arrives_after_the_primary_has_come_back_does_not_stop_the_volume`, which is the review's case, and
`a_primary_that_comes_back_while_the_map_is_down_soon_has_its_lease_again`. `known_bug_a_claim_that_takes_over_a_second…` shows what remains.

## Cost

If etcd is down and a primary returns after 2 to 3 s, its lease now lapses for up to 200 ms before it is renewed.

## Attack

A second review read the change. It only delays claims and renewals, so safety does not rest on it. Fresh seeds found no stall: 2,700 of each random replication test
but the slowest, and 12,900 of the simulator. It was not attacked on real nodes.

## Attempts at what remains

We built two fixes, and kept neither.

**A longer wait.** Replicas renewed nothing for 2 s after a quorum of pre-votes, which is as long as a claim is awaited. This is the longest stall of writes, in seconds, after a pause of 2.05 s:

| etcd's delay, s | 0.9 | 1.4 | 1.9 | 2.4 |
| --- | --- | --- | --- | --- |
| waiting 1 s, as it is | 0.1 | 4.4 | 3.0 | 3.0 |
| waiting 2 s | 0.1 | 1.9 | 0.0 | 3.0 |

That only moves the threshold, and the expected failure still failed. It also kept a sound primary from its lease while etcd was down, so `a_primary_that_comes_back_while_the_map_is_down…` failed, as did
`a_promise_renewed_while_a_claim_was_on_its_way_is_kept`.

**A release.** A primary that learned of a later epoch released its lease at once, as in a handover. Twelve of the replication scenarios failed. In those that we read, the leases of two primaries overlapped.
File leases that were granted under the old one are still valid then, so this could give stale reads. They would have to be recalled first, as said above.
