# C12. A quiet shard stayed on a slow disk

Found by the review of 3d6dfa5, in its part on replication.

## How it showed

In the simulator's seeds 40228965, 40614930 and 40646393, calls failed or took 2.7 s beside one primary whose shared area crawled. That breaks R19.

## Cause

Each shard judged the node's disk from its own work, so one with little to do noticed late or never. In one seed a node's volumes left at 6.1, 11.3 and 13.9 s.

## Fix

The shards share the verdict through `NodeTotals`.

## Test

`a_shard_with_nothing_to_do_leaves_a_disk_that_another_has_found_slow` tests the sharing, and cannot be built without it. The three seeds failed just before the fix,
and passed just after it.

## Cost

All of a node's volumes leave a slow disk together.

## Attack

A second review found by reading that the shards cannot prolong the verdict for each other.
