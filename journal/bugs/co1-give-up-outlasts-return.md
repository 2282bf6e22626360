# CO1. A give-up outlasted the node's return, and let an old disk win

Found by the independent test of the core at 1156deb3.

## How it showed

Node 1 was given up, and returned while node 3 was cut off. Nodes 1 and 2 confirmed a write, and lost power. Node 2 started with an older disk, and recovered with node 3.
Every node then read the old bytes.

## Cause

A node forgot a give-up only when it heard the given-up node itself. One that missed the return kept it for as long as its daemon ran.

## Fix

The first idea was to bind a give-up to the volume's epoch. That is not enough: a node that is cut off just after the command sees no recovery, and a failed candidacy raises the epoch too.

A give-up really says that the other two copies have their own disks, and a disk goes back only while its daemon is down. So a give-up now has a time, and counts for a volume only while
its other copies are heard, in the incarnations that were known then. The election, the admission of a restarted replica and the test for a stranded copy all use that one rule. No message changed.

A site's give-up is in the map, and is meant to cover later reboots. It now counts as of the beginning of a fresh read of the map. The peers also refuse a node for as long as they know it as given up,
so it confirms nothing with them before the withdrawal. That replaces a list of returned nodes, which each node kept in memory.

A give-up also ends the wait for a node that holds no copy to check the map. That stays: such a node checks the map when it returns, and its answer would have counted for the daemon's whole life too.

## Cost

A second recovery needs a second `give-up`. A node of a given-up site cannot return while etcd is down or full. A recovery under a site's give-up can take about a second longer.

## What remains

A node of 1156deb3 keeps its stale give-ups until it is upgraded. A peer that has never heard of a site's give-up does not refuse its nodes, which matters only if one of those cannot reach etcd either.

## Test

`a_give_up_that_has_missed_the_nodes_return_does_not_let_an_old_disk_win` in the replication tests, and the cases CO1a and CO1b.
