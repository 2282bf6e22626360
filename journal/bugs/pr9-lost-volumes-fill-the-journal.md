# PR9. Volumes without a quorum filled the journals

Found by the independent stress test at 1156deb3.

## How it showed

Three nodes each led 12 busy volumes, whose replicas were cut off. A volume with its three copies on those nodes then gave `EIO`, even after the writers had gone.

## Cause

Each volume could take a quarter of the journal for uncommitted records, until its lease ended. Nothing limited their sum.

## Fix

A volume whose other copies have all been silent for 0.6 s admits no new change while the journal is over a quarter full. The fill is common to all shards, so no sum has to be kept.

## Cost and limits

Such a change waits for its quorum, where it might have returned before its commit. What arrives in those 0.6 s still stays in the journal, and so do writes that other nodes have already made under a lease.
A load that fills a whole journal so quickly can therefore still stop the sound volumes.

## Test

`many_volumes_that_have_lost_both_replicas…` in the replication tests, in which the journal was 71% full. The cases PR9a and PR9b.
