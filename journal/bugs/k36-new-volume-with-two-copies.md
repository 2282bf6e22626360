# K36. One lost disk or node stopped a new volume

Found by replication's random tests. What remained of [U8](u8-primary-dies-after-create.md) had the same cause.

## How it showed

A volume was made while one of its nodes was down. It then lost a disk, and needed `accept-loss` (K36). Or its primary died, and the returned copy could not stand in (U8).

## Cause

Two copies were enough to start a volume. The third had no mark, and looked like a disk that had been emptied.

## Fix

The first claim needs the pre-votes of all three copies, each of which has flushed its mark by then. A give-up does not stand in for one.
That alone left U8 for a copy that was cut off just after its pre-vote. So the first primary also commits nothing until both replicas have caught up, unless its election needed the operator.
Our first form of that withheld only the promotion. The no-op record was then digested before it, which the random tests caught.

`volume create` and `status` say which node is awaited. `volume create --resume` used to skip a volume that did not answer, and now waits for one that is half made.

## Cost

No volume can be made on a node that is down, so none at all with two of three nodes, or while one of three sites is lost. A first primary of release 0.4 still starts with two copies.
If the first primary dies before it serves, its successor starts with two. The third then has its mark, but may have to catch up before it counts, as in C1.

## Test

`a_volume_outlives_a_lost_disk_though_its_third_copy_has_never_caught_up`, which was an expected failure, `a_new_volume_waits_for_its_third_copy…`, `a_volume_that_has_been_served_outlives_its_primary…`, and case U8.
